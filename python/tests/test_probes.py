"""What probes and Vault's clients ask of the agent, besides secrets."""

import requests


def test_a_probe_chooses_its_status(agent):
    with requests.Session() as session:
        for query, status in [
            ("activecode=204&sealedcode=299", 204),
            ("activecode=299", 299),
            ("activecode=ok", 400),
            ("standbyok=true", 200),
        ]:
            assert (
                session.get(f"{agent.url}/v1/sys/health?{query}").status_code == status
            )


def test_null_removes_all_labels(agent, folder):
    path = f"/v1/secret/metadata/{folder}"
    for labels in [{"team": "pay"}, None]:
        agent.adapter.post(path, json={"custom_metadata": labels})
        assert agent.adapter.get(path)["data"]["custom_metadata"] == labels
