# A recovery skipped a node that was let back

**Found by** a model's test of unchecked promises, on real processes of 0.7.0. 0.6.0 had it too.

**How it showed.** A node was revoked and restored, or removed and joined again, and then stored a write. The replicas went back to before all that, and the other nodes to while it was out. It was off. A plain `recover` said "Done", and the older value was read, within the guarantee.

**Cause.** The roll had only the members of the newest view that was heard. But that view may be old too, and nothing in it says that a node stayed out.

**Fix.** Once the registry is known to have gone back, the roll has the unrevoked members of its own view, of every view that a node shows, and of any later one in the signers' logbooks. A later view in a logbook is itself such knowledge. A node that is out answers with its view, or with its proof if it is revoked, and needs no slot for that.

| Option | Why not |
|---|---|
| Promise it only for members of the newest view that is heard | It narrows the guarantee, and nobody can tell beforehand which view that will be |
| Wait for them even if the present members have run on | I did so first, for fear of admins who had gone on from the very node that is now off. A fault test under load then waited for ever for one revoked node. But a lone member stores no write before a `node remove --accept-loss`, which covers those writes |

So it does without them if most members of the chosen view have run on, and all others, of any known view or its list of leavers, are too few for a write. That is the rule of a cold start. It takes the default minimum for views that nobody shows.

**Cost.** If the replicas go back to before a node's removal or revocation, and that machine is gone, `recover` needs `--accept-loss` once the members have restarted, or if a second node has ever left. It shows no loss if there is none. With witnesses no roll is called.

**Tests.** `a_member_of_the_registrys_own_view_may_have_been_let_back`, and the five after it.
