# A withdrawn proposal still gave away a root, a release or a backup

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** The second signer of a withdrawn `registry replace` got a refusal, but also the registry's roots and a replica's folder. He could
take the signed release out of a withdrawn `release allow`, and a member ran it. `backup escrow` could not be withdrawn at all.

**Cause.** `withdraw` ended only a proposal's order. The root was handed out for a certificate alone, before the order, and a release allows itself at
its first boot.

**Fix.** The order now comes first, and a root goes only to a platform that has a registry slot. That also covers a lapsed proposal, and puts every
handing out on the admin log. A replica that has lost its quorum by the order still gives the first root, and one that has lost its slot still passes
the later roots to its successor. `withdraw` also revokes the proposal's platform, or its release unless the registry lists it. Servers note revoked
platforms among the former replicas, so the withdrawn certificate gets no link. An escrow is withdrawn by its hash.

What stays: two signatures on a paper are that paper, whatever becomes of the order. So a lapsed proposal for a machine or a release must be withdrawn
too.

**Tried and dropped.** Sending the order along with the request for the root, and only checking it. The last signer could then take the root and never
submit the order, and a later withdrawal would seem to have worked.

**Cost.** 0.3.0's `registry replace` is refused by new replicas, with the reason. A release whose proposal was withdrawn needs `release restore`
before it is proposed again.

**Test.** `withdrawn_and_replayed` in `kedge/tests/custody.rs`; `trust::no_root_goes_to_a_replica_before_its_order_has_passed` and
`trust::a_withdrawn_escrow_is_refused`.
