"""A running agent loses the right to write when one of its token's groups does, although another group still gives it.

docs/use/mappings.md: groups add up, and a client "gets `write` if any group gives that". Its certificate has only the URI that
was widest at its login. The agent logs in again only if a ping is refused too, so it gets 403 until its next login, 15 to
30 minutes later, while a new command with the same profile writes. With CONTROL=1 the other group is narrowed.
"""

import http.client
import time

from rigs.cluster import exchange, until
from rigs.custody import Issuer, Platform, done, maps
from rigs.verdict import CONTROL, judge, need


def one_of_two_groups_is_narrowed():
    with Platform() as platform:
        platform.new_app("shop")
        sso, token = Issuer(platform, "sso"), platform.dir / "agent.token"

        def give_write_to(*writers):
            mappings = [
                f"oidc://sso/{it}/*,app=shop" + ",write" * (it in writers)
                for it in ("devs", "oncall")
            ]
            platform.must(
                *sso.adding("--claim", "groups", "--claim", "email", *maps(*mappings))
            )

        def put():
            link = http.client.HTTPConnection(platform.host, 18000, timeout=9)
            return exchange(
                link,
                "PUT",
                "/v1/secrets/x",
                "v",
                {"Authorization": f"Bearer {token.read_text().strip()}"},
            )

        give_write_to("devs", "oncall")
        person = sso.client({"groups": ["devs", "oncall"], "email": "dee@example.com"})
        platform.spawn(
            "agent",
            "--profile",
            person.profile,
            "agent",
            "--listen",
            f"{platform.host}:18000",
            "--token-file",
            token,
        )
        need(
            until(lambda: token.exists() and put()[0] == 200, 30),
            "the agent could not write at first",
        )
        give_write_to("devs" if CONTROL else "oncall")
        done(person("put", "x", feed="v"))
        until(lambda: put()[0] == 200 or time.sleep(1), 75)
        status, body = put()
        yield (
            status == 200,
            "within 75 s the agent writes, as a new command with its profile does",
            f"{status} {body}",
        )


judge(one_of_two_groups_is_narrowed)
