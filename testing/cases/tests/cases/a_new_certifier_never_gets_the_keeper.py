"""After a deploy job changes its key, the manual's remedy shuts its keeper out, and no later order lets it in.

docs/use/login.md: "Run the order again ... after its certifier has left"; with --keep-clients "the clients then go on for at most 90 days".
CONTROL=1: the job issues the new certificate before the order is run again.
"""

from rigs.custody import Client, Issuer, Key, Platform, done, said
from rigs.sources import TERMS
from rigs.verdict import CONTROL, judge


def scene(*removal):
    with Platform() as platform:
        platform.new_app("shop", "platform")
        platform.must("ca", "renewals", "on")
        keeper, issuer, count = (
            platform.issue("platform", "keeper", "--renewable"),
            Issuer(platform, "prod"),
            iter(range(99)),
        )
        platform.must(*issuer.adding(*TERMS))

        def publish(by):
            issuer.listed = [Key(f"k{next(count)}").jwk]
            return by("publish", "prod", platform.file("next.json", issuer.text()))

        def again():
            platform.must(*issuer.adding(*TERMS))

        done(publish(keeper))
        job = platform.person("job2")
        platform.must("delegate", "add", job.key, "--certify", "platform")
        done(platform.order("delegate", "remove", platform.job.key, *removal))
        if removal:
            done(publish(keeper))
        if not CONTROL:
            again()
            if removal:
                got = publish(keeper)
                yield (
                    got.returncode == 0,
                    "the kept keeper goes on after an order that changes nothing else",
                    said(got),
                )
        done(
            job(
                "app",
                "issue",
                "platform",
                "--instance",
                "keeper",
                "--renewable",
                "--out",
                platform.dir / "new.toml",
            )
        )
        again()
        got = publish(Client(platform, platform.dir / "new.toml"))
        yield (
            got.returncode == 0,
            "after the order is run again, the delegate that last certified the keeper counts",
            said(got),
        )


def the_job_changes_its_key():
    yield from scene("--keep-clients")


def the_job_is_dismissed():
    yield from scene()


judge(the_job_changes_its_key, the_job_is_dismissed)
