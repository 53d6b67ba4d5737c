# `--keep` was offered a node that its own history had revoked

**Symptom.** In seed 10072 of the disasters, `status` offered a stranger to keep. After two waits it said that this node "has shown no view", and the admins had to begin again with another.

**Cause.** A second stranger's view revoked the first. Strangers' revocations don't count, so the first was offered. Naming it gave its whole history a say, and the adoption then took its own away.

**Fix.** A node that no known view revokes is offered first. A revoked one still is if no other has data. If the node to keep is revoked, `status` says so, and names `node restore`.

**Test.** `a_stranger_is_not_offered_if_its_own_history_has_revoked_it`. Its first versions passed without the fix: their nodes were on a branch that the founding knew, so they were no strangers.
