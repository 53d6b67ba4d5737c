# After `admin set`, new issuers and nodes could not join

**Found by.** A model tester of the operator's tools.

**How it showed.** Ann proposed `admin set`, and Bob signed. Ann's next `platform delegate` or `platform issue` ended well, and each node was turned
away.

**Cause.** Papers took the successions in the proposer's profile, which only an online command updated.

**Fix.** Proposer and signers ask the registry once, and go by the profile only if it does not answer. A signer refuses papers for admins who have
been replaced.

**Cost.** These commands wait up to 5 s for replicas that drop packets.

**Test.** `papers_are_made_for_the_present_admins_by_one_whose_profile_is_behind` in `kedge/tests/custody.rs`.
