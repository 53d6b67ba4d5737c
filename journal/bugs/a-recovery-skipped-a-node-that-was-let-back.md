# A recovery skipped a node that was let back

**Found by** a model's test of unchecked promises, on real processes of 0.7.0. 0.6.0 had it too.

**How it showed.** A node was revoked and restored, or removed and joined again, and then stored a write. The replicas went back to before all that, and the other nodes to while it was out. It was off. A plain `recover` said "Done", and the older value was read, within the guarantee.

**Cause.** The roll had only the members of the newest view that was heard. But that view may be old too, and nothing in it says that a node stayed out.

**Fix.** Once the registry is known to have gone back, the roll has the unrevoked members of its own view, of every view that a node shows, and of any later one in the signers' logbooks. A later view in a logbook is itself such knowledge. A node that is out answers with its view, or with its proof if it is revoked, and needs no slot for that.

| Option | Why not |
|---|---|
| Promise it only for members of the newest view that is heard | It narrows the guarantee, and nobody can tell beforehand which view that will be |
| Skip the former members if all present ones have run on | That would spare the common case. But they may have been cut off while the admins accepted their loss, and went on from the very node that is now off |

**Cost.** If the replicas go back to before a node's removal or revocation, and that machine is gone, `recover` needs `--accept-loss`. It shows no loss if there is none. With witnesses no roll is called.

**Tests.** `a_member_of_the_registrys_own_view_may_have_been_let_back`, and the four after it.
