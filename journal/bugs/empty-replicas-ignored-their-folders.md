# Empty replicas knew only the first machines and the first admins

**Found by** a model tester of recovery.

**How it showed.** After two or three `registry replace`, the replicas lost their disks, and then ignored each other for good. And after `admin set`, with the new profile
not yet used, neither the new admin nor the old could run `recover`.

**Cause.** An empty state begins from the trust root. Each server's folder had a note of the present replicas and admins, which only the vetting of links used.

**Fix.** A replica takes both from that note (`registry/src/remembered.rs`). The note is its host's to change, so:
- Successions are verified, and count as those that an admin's profile brings. An admin whose profile lacks them gets them with the status, and verifies them again.
- A remembered platform stands in only for one that the note says has left. It must still be attested and hold the root, it is never passed on to other replicas, and the note is dropped if the log knows one of its
  platforms to have left.
- A view that names a former replica no longer replaces the note's list. An empty registry's epoch can leap past the note's.

**Not taken.** Ranking the note's pins by its epoch. That leap would outrank them in mid-recovery, and a host could send a high one to honest replicas.

**Cost.** None. It needs no new format.

**Tests.** `replicas_that_were_all_replaced_form_a_group_from_empty_disks` and `a_new_admin_whose_profile_is_unused_recovers_an_empty_registry` in `kedge/tests/forgetting.rs`.
