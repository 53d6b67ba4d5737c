# A rollback that nobody notices gives a generation a second seed (open)

**Found by** a model tester of the promises, on real processes.

**How it showed.** The replicas and two nodes of three went back, and the third stayed off. A rotation then gave generation 1, and a named key's version 2, other seeds. Earlier ciphertexts were called damaged. The known issue had admitted only old values.

**Cause.** Numbers leap with the era, and a cold start begins a branch but no era. That the servers can't notice the rollback is [proved](../name-the-registrys-histories.md#what-no-design-removes); that the numbers repeat is not needed.

**No fix was tried.** It was found after the code was frozen. Generations could leap by chance after every cold start, as they do after an accepted loss. Then every power cycle would change how they count.

**Test.** `known_issue_an_unnoticed_rollback_gives_a_generation_a_second_seed` in `kedge/tests/recover.rs`.
