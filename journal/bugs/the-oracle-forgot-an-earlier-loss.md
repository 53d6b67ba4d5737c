# The oracle forgot an earlier loss

`kedge-sim --rollbacks --witnesses replay 9100078` failed at commit 258fb042: a node served without a write that "was acknowledged under witnesses". It looked like the worst kind of failure, and was the oracle's.

That write had version 1797302. At 46 s the admins had been shown the loss of every write after 1797301, and had agreed.
At 146 s a leader stored the end of a later accepted loss just as it lost both other replicas, and a `recover --dead` carried that entry out. The oracle so never judged that founding, and worked out from the view what it may have given up: the writes above its sure version.
The earlier loss lies below that version, in an older era. The usual path inherits such losses, and this one did not.

It now inherits what the previous founding *of the same history* gave up, and has not been seen to keep. So it excuses nothing that was not excused on that history a moment before.

The scene is `a_founding_whose_end_nobody_saw_need_not_bring_back_an_earlier_loss`. It failed with the same words before the change.

The `--dead` order is told that "a later `kedge recover` has taken this one's place", where an earlier one has ended. Its advice, to run it again if it is still wanted, is right.

## A write that became a fact after its loss
`kedge-sim --rollbacks replay 11000564` failed at commit e3359cac: a node served without a write, while another ran and remembered it. The first suspect was that commit's change to reads, which had no part in it.

No client had heard of that write when the admins accepted the loss of the nodes that had it. Every disk then went back, a second history kept the write, and a client read it there. Then every disk went back again, to the first history.
Each disk is then just as if the second history had never been, so no design without witnesses could refuse. The oracle dated the write by its first read, which came after the founding, and a founding covers nothing later.

It [already listed](the-oracle-missed-an-accepted-loss.md) such unseen writes for each founding, to let a node drop them. The same list now says whom a founding has signed away. A node whose disk has a later founding's view must still stop the cluster, and a write that was acknowledged under witnesses has no such excuse.
The scene is `an_accepted_loss_covers_a_write_that_only_a_later_history_showed`. It fails with the same words without the change.
