# Every report went to the dead replica

**Found by** the simulator, once its nodes had [trails](../the-anchor-in-the-simulator.md).

**How it showed.** With one region down, a second restarted. Writes resumed after 2.55 s, where 2 s is the limit.

**Cause.** A node that gets no answer asks the replicas in turn, 90 ms apart, and reports every 250 ms. With three replicas that is every third round, so all of one node's reports went to the one that was down. The others answered nothing until cluster time had caught up, which waited for that member's clock.

**Fix.** When a node gives up on a round that had a report, the next round has one too. That run now takes 1.05 s.

**Cost.** While no replica answers, a node reports every 90 ms.

**Test.** `a_report_to_a_silent_replica_is_sent_again_with_the_next_round`.
