# A logout counted as a change of policy

**Found by** a model tester of Vault's port on 0.7.0.

**How it showed.** One app's `revoke-self` emptied every agent's key cache. If the registry's leader hung just after one, all apps' plain derives waited 0.3 to 0.5 s for the election.
External Secrets sends one at each refresh.

**Cause.** Ended tokens are in the view, so they make epochs, up to four a second. A cached key went by its lease's epoch, and no voter took a stand past an entry that could make one.

**Fix.** From format 8 the view notes a *lull*: the run of epochs that only ended tokens. Leases, the beacon and stands name the epoch before it.
Vault's port takes no stand, so it still sees each end at once. The beacon had to follow, since a client refuses a lease that is behind the beacon's epoch.

| Not taken | Because |
|---|---|
| No epoch for ended tokens at all | The list would need its own seal, transport and marks. It would also end the refusals after 2^19 epochs, which stay a known issue |
| A second epoch in the lease | Running agents could not read it |
| A lull of any length | A recovery knows a lease's branch by how near their epochs are |

**Cost.** Two fields of format 8. A lull ends after 16,384 epochs, so caches are still emptied once in that many, or every 68 minutes at most.

**Tests.** `a_lease_and_the_beacon_name_the_last_epoch_that_did_more_than_end_tokens`, `a_view_stands_while_tokens_end` and `a_stand_holds_for_a_view_that_has_only_ended_tokens_since`.
