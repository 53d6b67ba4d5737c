# A renewal replaced a good certificate with one that no node took

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** After `ca revoke`, `admin set` and `ca restore`, or when `ca renewals on` waited across a new root, each renewable client overwrote
its file and was locked out.

**Cause.** The notary signs with the newest root, and a root was listed only for the CAs that were trusted and renewing when it was made.

**Fix.** For a CA that renews, nodes take every later root that is not retired. The notary also identifies each certificate as a node would before it
hands it out.

**Cost.** One more signature check for each login and renewal. Not measured.

**Test.** `the_newest_root_renews_for_a_ca_that_does_not_list_it` in `server/tests/identity.rs`.
