# A keeper's certifier was whoever came first

**Found by** two model testers, in [the first bond](anyone-could-vouch-for-a-keeper.md). No release has that.

| How it showed | Cause |
|---|---|
| After the raise, another certifier of the keeper's app issued its name, read another app, and shut the real keeper out | Only the command read the admin log. The raise left the bond to the first that was heard, and a keeper of 0.7.0 is silent until a rotation |
| Of two regions' keepers under one pattern, the second to be heard was refused | The same |
| After a deploy job changed its key, no order let its keeper in | The order settled on the departed key, which left an empty set, and the next orders kept that |
| After a restore, a certifier from after the backup was the keeper. So was one that a recovery had forgotten | A key that was not known as a delegate passed for an admin |
| So was a visitor, from the backup | A restore dropped a duty's limits |

**Fix.** One rule, for orders and the raise: the certifier of each name under the pattern is the last in the admin log who could vouch for it. Only a key that is known as an admin counts as one.

The log may not say, since a replica has only some 5,000 records at hand, and a restored cluster has none.

| Where it does not say | Verdict |
|---|---|
| The first that is heard | That was the bug |
| Nobody | The raise would stop the keepers of busy clusters, and so their next rotation |
| Refuse to issue the name | A deploy job would fail for a certificate that may serve another purpose |
| Let the order for the raise carry the bonds | It is a new order at format 7, and a recovery raises with none |
| All who could have issued it are *presumed*, and each only until it issues that name again | Built. It keeps what format 7 allowed, and nothing more |

Nothing is noted while the kept CA is revoked, so its return ends each presumption.

If the whole log shows that nobody has issued a newly named keeper, the first to do so is its certifier, so either order of the two steps works.

A tester then got in three more ways. Under a pattern, a certifier that the log had superseded stayed presumed. A proposal's bond missed a certificate from while it waited. And a restored cluster's short log passed for the whole. So a bond now catches up with the log when its order passes, and no log is whole after a restore or a recovery.

`delegate remove` takes an unknown key after a recovery, as it did after a restore. Taking one always would turn each typo into a dismissal. So after a rollback that nobody noticed, add the key first.

**Cost.** Format 8. A presumed job that issues its keeper again gets a certificate that is refused, with the remedy. An order that first names a keeper reads up to 65,536 records. A cluster that 0.7.0 restored still can't tell its visitors from its jobs.

**Tests.** The registry's `rules/keepers.rs`, and `a_restore_makes_no_keeper_of_a_visitor_or_of_a_key_that_it_does_not_know`.
