# An intermediate with `--name` escaped revocation and narrowing

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** Once its root was restored, a revoked intermediate's clients were served. An open connection kept the root's right to write.

**Cause.** The checks compared a chain with each CA's own key, and a named CA has only a bundle.

**Fix.** They look in the bundle too. `ca revoke` no longer asks for the root to be revoked as well. Until format 4 the log's command for a keeper's
file judges as 0.3.0 does, so that replicas of both agree; the notary has refused that keeper before.

**Cost.** None.

**Test.** `a_named_intermediate_decides_for_its_clients_and_is_revoked_with_them` in `server/tests/identity.rs`.
