# Joiners with very slow disks passed for ones that keep up

**Found by** a model tester of the core, in one run.

**How it showed.** Six new nodes whose syncs took 2.5 s stopped the writes of three healthy members for up to 7.5 s.

**Cause.** A joiner says that it stores blocks while it acknowledges them within 2 s. But any ack made it say so for the next 2 s, however late that ack was. So the window let in one after another, until anchors needed them. This was found by reading, and shown with the scripted node. The tester's run was not repeated.

**Fix.** A late ack counts as none.

**Cost.** None. Joiners whose syncs take just under 2 s still count, and slow writes as much once they are needed.

**Test.** `a_joiner_whose_every_ack_is_late…` in `node/tests/rules/joiners.rs`.
