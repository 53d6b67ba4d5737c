# A rendered file outlasted its lifetime, and the agent was ready

**The problem.** The agent read its secrets again only when its watch told of a change. While cluster time lags, no expiry is logged, so there was no read for the agent's clock to veto.
The file stayed, and `/readyz` said 200. A model tester found this by reading the code.

**A fix that was built and undone** (7004154b). Beside its watch, the agent lists the prefix every 30 s. The list is dated, so the nodes' one rule vetoes it. The agent is then unready, and tries to render until the clocks agree.
The file stays: to remove it would let the agent's clock decide. A list that is refused for the app's rate changes nothing, since it says nothing about the files.

| Option | Why not |
|---|---|
| A dated watch ends where the two clocks would give different events | It was thought too costly, since a watch's changes carry no ends and the node would scan the prefix at each heartbeat. That was wrong: see below |
| The agent sets a timer for each secret's end | A read of many secrets does not tell their ends, and the rule would be written twice |
| The agent lists only while the two times are far apart | A node's status does not tell cluster time |

**Cost.** One list and its audit record for each folder every 30 s. The agent can be ready for up to 30 s after a read would be vetoed. At format 4 the list is undated, and does not help.

**A wrong guess.** The agent's cache was suspected too. But no watch feeds it: each entry comes from a dated read, and lasts only for `--cache-secrets`.

**Why it was undone.** Every agent paid for it all the time, also with no expiring secret: 250,000 agents would send 8,300 lists a second, charged as at least 83,000 reads, against a fleet's 100,000.
For that the stale file still stayed, and other watchers gained nothing. It was a second mechanism beside the wrong rule, which is that a watch carries no time.

**The fix.** A watch is dated like a read, and is refused exactly where a list of its prefix would be, by the same function. No scan is needed: the index already queues each app's ends for the sequencer.
One look-up asks for a live secret that has ended by the client's clock, and one for an expired secret that has not. Ordinarily neither visits a leaf.
The same check now holds back a heartbeat while cluster time is in doubt about a watched secret.

| Choice | Why |
|---|---|
| Not cluster time in each heartbeat, with a list by the client while the two are far apart | Each client would need the logic, and would hear the wrong delete before its list was refused |
| The library tells its time anew every 15 s, in a frame without an answer | The node counts the date on by its own timer, and hosts that slow their timers are one way for cluster time to lag. Restarting the watch instead costs a read and an audit record. A plain stream can't do this, which is a listed limit |
| Expiries are checked even while the two times seem close | The block that expires a secret can reach a watch before the confirm that tells of a leap in time |

**Tests.** `vetoes.rs` in the front's rules, and `an_agent_is_not_ready_while_its_clock_alone_has_ended_a_files_lifetime`.
