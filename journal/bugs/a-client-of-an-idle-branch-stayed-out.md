# A client that had lost nothing stayed out

**Found by** the simulator's scenes. It was a known issue since 0.5.0.

**How it showed.** A cluster restarted, and nobody wrote. Every server then went back to before that restart, and a plain `recover` kept every write. Running library clients were refused until they restarted.

**Cause.** A client named only its present branch, which no server remembered. Another history's version says nothing of this one's, so nobody could vouch for it.

**Fix.** The client also names its last lease on the branch that gave it that version, until it is given a higher one. If the recovery has kept that branch so far, the client has seen nothing that is lost. A cold start alone still refuses it, since no recovery has weighed the orders of the lost branch.

**Not taken.** Trusting a version that this history has reached: two histories can give one number to different writes.

**Cost.** One field of format 8, sent only in a question about a new branch. It needs [the branch's id](a-long-branch-passed-for-another.md), so clients of 0.7.0 stay out as before.

**Tests.** `a_client_that_lost_nothing_goes_on_although_no_server_remembers_its_branch`, `a_client_of_an_unknown_branch_goes_on…` and `a_client_asks_about_a_new_branch_by_name…`.
