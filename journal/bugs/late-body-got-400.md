# A late body got 400, which a client in doubt took as settled

**Found by** a model tester of the connectors.

**How it showed.** A write was applied and its answer lost. The repeat's body took 5 s, and got 400 with "nothing changed". A plain
client that followed the manual's recipe stopped there, and believed that.

**Cause.** The time-out was reported as a fault of the request, before its idempotency key was looked at.

**Fix.** It is 503, after which every client repeats the write.

**Cost.** A slow caller's requests now count as refused in the node's metrics.

**Test.** `a_body_that_comes_late_settles_nothing` in `crates/front/tests/rules/truth.rs`.
