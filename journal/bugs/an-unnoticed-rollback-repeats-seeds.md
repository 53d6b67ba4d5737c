# A rollback that nobody notices gave a generation a second seed

**Found by** a model tester of the promises, on real processes.

**How it showed.** The replicas and two nodes of three went back, and the third stayed off. A rotation then gave generation 1, and a named key's version 2, other seeds. Earlier ciphertexts were called damaged. The known issue had admitted only old values.

**Cause.** Numbers leapt only with the era, and a cold start begins a branch but no era. That the servers can't notice the rollback is [proved](../name-the-registrys-histories.md#what-no-design-removes); that the numbers repeat is not needed.

**Fix.** From format 5, [numbers leap by chance](../numbers-leap-by-chance.md) after every cold start and recovery.

**Test.** `each_start_from_the_same_disks_has_numbers_of_its_own` in `registry/tests/rules/custody.rs`, and `an_unnoticed_rollback_gives_no_number_a_second_meaning` in `kedge/tests/recover.rs`.
