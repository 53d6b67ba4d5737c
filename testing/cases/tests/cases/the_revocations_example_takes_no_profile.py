"""The example that measures revocations can't read an admin's profile.

It has a copy of its own of the admin key's type, in a form that `kedge init` no longer writes.

Build it first, with `cargo build --workspace --example revocations`. It is looked for in `examples/` beside the executable.
With CONTROL=1 the profile's key is first put into the old form.
"""

from rigs.cluster import Cluster, said
from rigs.snapshots import in_the_old_form, revoke_many
from rigs.verdict import CONTROL, judge


def example():
    with Cluster() as cluster:
        cluster.boot().new_app("pay")
        admin = cluster.home / "admin.toml"
        ran = revoke_many(admin, 10, 1)
        if CONTROL and ran.returncode:
            ran = revoke_many(in_the_old_form(admin), 10, 1)
        yield ran.returncode == 0, "ten orders, and their times", said(ran)


judge(example)
