# A client's clock vetoes, and never decides

**The problem.** Lifetimes end by cluster time, which follows the servers' clocks. A model tester restarted every server two hours ahead, with a client whose `Date` was right.
A secret with an hour to live got 404. One that was given 5 s meanwhile was still served after `time set`. With clocks that had stood still, an expired secret was served.
Each request had told the true time, and no read looked at it.

**The rule.** If the request's date is over a minute from cluster time, and a lifetime that the answer rests on ends between the two, the answer is 503.
`ClientClock::disputes` is the whole rule. A read's `Reader` notes the first end of a live secret and the last end of a hidden one, so every kind of read is covered by one check.
The sequencer makes the same check where it settles a secret's lifetime for a write.

| Option | Why not |
|---|---|
| The reader's clock decides | A slow client reads expired secrets, and a fast one takes others' locks |
| Refuse every request whose date is far off | A client with a bad clock loses secrets that have no lifetime, which are nearly all |
| Key nodes break the replicas' ties | A study tried three variants, and each put time days ahead in simulated runs that pass today |
| The node sends the nearest ends, and the library vetoes | It needs no new request. But HTTP needs the rule at the node anyway, and the value would leave the node, and be audited as read, before the veto |
| One minute for keyed writes too | A repeat keeps its first `Date`. After a two-minute outage in which a lock ended, a client that follows the manual would get 503 for ever, with every clock right |

## On the wire
A write's id already had the clock. A read needed a new frame, `Request::Dated`, and a node of 0.4.0 hangs up on a frame that it can't decode.
The first idea was for each node to announce that it reads the frame. But a client sends on a new link before it has heard anything, so its first reads after a restart, which is just when
clocks go wrong, would be undated. So the lease's reply names the cluster's format, and every read needs a lease. The price is that the library's reads are undated until the raise.

Errors got a typed `Reason` with it, since clients chose retries by four sentences. The field is skipped by serde, so it can't leak into a message between servers at format 4. Only `Reply::Refused` and HTTP's JSON carry it.
`ReplyFrame::for_client` and `normalized` are the two adapters for 0.4.0.

A vetoed write has the stored outcome `TimeInDoubt`, which format 4 has, and the node that took the write words the error. A new outcome would have left format 4 without the veto.

## What a study called impossible, checked
| Claim | Finding |
|---|---|
| Undated requests follow the servers' clocks | Holds: a month's outage and clocks a month ahead give the servers the same messages |
| So do certificates | Holds. A handshake has no date, and the holder of an expired certificate would lie |
| So do watches | **Not impossible, but a choice.** A watch's first request could be dated. But a watch gives the log in order, so a veto of one expiry would hold back every later change, a new password too, from any client whose clock is slow. The expiry also stays in the log after `time set`. A dated read after the event is vetoed, and the agent [lists by itself](bugs/rendered-file-outlasted-its-lifetime.md) for the event that does not come |
| A crawling clock beside a late replica | Holds ([the two runs](bugs/late-votes-held-time-back.md)). For dated requests the error is now at most a minute |
| One clock far off, a replica down, and a restart | Holds: two clocks that disagree can't show which is wrong, and a restart is when clocks change. It only refuses |
| One clock far off beside a slow link | **The proof fails.** The replicas measure how late a vote may be, and one that is 8 s late still shows that 400 days is wrong. The fix lies in the voting, which was left alone, so this stays an open bug. It only refuses |
| An `Idempotency-Key` without `Date` | Holds ([why](bugs/held-write-without-a-date.md)) |

The first design missed three things. The servers' clocks alone could free an idempotency key for a different write, and could begin a named key's wait far in the future: both are now vetoed.
And at first a keyed write could not veto a time that was under 15 minutes ahead, since it had the same bytes as a timely repeat.
That [let Python take a live lock](bugs/keyed-write-took-a-live-lock.md), so the last option in the first table was taken after all, with the time of each attempt beside it.

**Wrong guesses.** The confirmation of a key's destruction at first got 503 if its wait ended between the clocks. But a wait is defined to need both clocks, so 412 was already right, and an existing test said so.
The first version let a condition through if it failed whether or not the secret had expired. But the 412 says which version is current, so that answer rests on the lifetime too.

**Cost.** One small allocation for each dated read. A client whose clock is over a minute slow can't set lifetimes, or list a prefix in which secrets keep expiring.

**Tests.** `node/tests/rules/lifetimes/vetoes.rs`, and `front/tests/rules/vetoes.rs` for HTTP and frames. Datagrams carry the same frames to the same code.
