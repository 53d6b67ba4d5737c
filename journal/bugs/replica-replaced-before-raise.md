# A replica that was replaced before format 3 was still a replica

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** After the raise, key nodes and replicas took links from its folder, and one admin could have had every later root sealed to it.

**Cause.** The view notes departures only from format 3.

**Fix.** Each server and admin counts the trust root's platforms that have no slot as former replicas, and a root goes only to a platform with a slot.
A platform that both came and went before format 3 is in no list. Only `admin set` at format 4 ends its certificate.

**Cost.** None.

**Test.** `a_replica_that_was_replaced_before_the_raise_is_no_replica_after_it` in `kedge/tests/roots.rs`.
