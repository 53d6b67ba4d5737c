# A rendered file outlasted its lifetime, and the agent was ready (open)

**The problem.** The agent read its secrets again only when its watch told of a change. While cluster time lags, no expiry is logged, so there was no read for the agent's clock to veto.
The file stayed, and `/readyz` said 200. A model tester found this by reading the code.

**A fix that was built and undone** (7004154b). Beside its watch, the agent lists the prefix every 30 s. The list is dated, so the nodes' one rule vetoes it. The agent is then unready, and tries to render until the clocks agree.
The file stays: to remove it would let the agent's clock decide. A list that is refused for the app's rate changes nothing, since it says nothing about the files.

| Option | Why not |
|---|---|
| A dated watch ends where the two clocks would give different events | It is the whole fix, for every watcher, and is not built. A watch's changes carry no ends and don't tell an expiry from a delete, so the node would have to scan the prefix at each heartbeat, or its history keep more |
| The agent sets a timer for each secret's end | A read of many secrets does not tell their ends, and the rule would be written twice |
| The agent lists only while the two times are far apart | A node's status does not tell cluster time |

**Cost.** One list and its audit record for each folder every 30 s. The agent can be ready for up to 30 s after a read would be vetoed. At format 4 the list is undated, and does not help.

**A wrong guess.** The agent's cache was suspected too. But no watch feeds it: each entry comes from a dated read, and lasts only for `--cache-secrets`.

**Why it was undone.** Every agent paid for it all the time, also with no expiring secret: 250,000 agents would send 8,300 lists a second, charged as at least 83,000 reads, against a fleet's 100,000.
For that the stale file still stayed, and other watchers gained nothing. It was a second mechanism beside the wrong rule, which is that a watch carries no time.

**A lead.** If a watch's heartbeats told cluster time, a client would list only while the two times are far apart, and pay nothing otherwise.

**Test.** `known_issue_a_watchs_date_vetoes_nothing`.
