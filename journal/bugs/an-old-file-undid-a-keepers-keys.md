# An order for a new mapping brought back withdrawn keys

**Found by** a model tester that read the code against its sources.

**How it showed.** A keeper had replaced an issuer's keys. An admin then added a mapping with the first `keys.json`, as the manual says. The withdrawn key counted again, and the new one did not, until the keeper's file next changed.

**Cause.** That order always lists the keys, and `publish --follow` sends only changes.

**Fix.** Where there is a keeper, `ca add-issuer` and `ca add --name` refuse a file that has other keys than the listed ones, and is older than those. A fresh copy of an old file still passes: it looks like the admins' own choice.

**Tried and dropped.** On paper: publishing again every minute, which would undo the admins' removal of a stolen key.

**Cost.** An old file that is meant must be touched first.

**Test.** `a_keeper_rotates_an_issuers_keys_and_a_withdrawn_keys_clients_log_in_again`.
