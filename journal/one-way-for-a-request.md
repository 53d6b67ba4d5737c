# One function answers a request

**The problem.** A review found the client port's rules in three places. HTTP and frames each called the service's methods in their own order. The frames' code held the rollback check, and HTTP's the confirm
before a body is read. The simulator judged a third copy, of 202 lines, so no simulated fault ever met the real rules. [Four kinds of denial](bugs/denials-without-a-record.md) had fallen between them.

**The design.** `Client::answer(request, call)` serves a request, records its denial, and ties the answer to the lease's branch. A transport builds the `Request`, and renders the `Answer`.
A body that must not be read before the confirm is passed as a future, which the service awaits when it may. A cache miss has its own reason, and no longer passes for overload.

| Stays outside | Why |
|---|---|
| `derive_leased` and `derive_batch_leased` | They are `answer`'s first step, for a frame that lies in the connection's buffer. Going through `answer` would copy the frame and box a future for each. They share its checks and its denial's record |
| Counting for the metrics, and the memory of buffers | Only the transport sees a malformed request, a caller who gives up, or the size of its own JSON |
| The agent's native port | It serves from the client library, and has no gate to ask |

A trait with one type for each request would give typed answers and exact future sizes. It was not built: an enum lets `record_denial` list every kind in one match.

## In the simulator
Each simulated node runs the whole service, with its shared rounds, time-outs and allowances, on a paused Tokio runtime. The world moves that runtime's clock to the host's, and runs it until it parks.
The wall clock and the threads for disk reads come through the `Host` trait, and the audit trail's threads are left out. A seed's trace is the same from run to run.
The alternative was a service without I/O, like the node's. That would have rewritten every `async fn` as a state machine.

Tokio does not tell when its next timer is due, so a service with open requests is also run after 3 to 48 ms. Its timers can so be that late.

**What the copy had hidden.** 173 of the first 200 seeds failed the check of idle traffic, at 8 to 13 KB a second against a limit of 5. A node that has had a plain client pings every replica each 40 ms,
for up to 75 s, so that it can refuse at once in a cut. That is documented, but the copy never asked the gate whether it was cut off. The limit stays, and the simulator leaves out only the pings beyond the usual one in 2 s, within that time.

The copy also sent no version ahead of a miss, had no allowance of keys, and did not wait for a block's mark.

The new draws made `writes_pause_for_under_a_second_however_the_leaders_region_goes` fail once, with two terms ended instead of one. It passed again after later changes, with no fix aimed at it.
Of 120 seeds, where the test runs 12, one then took over a second. The cause is not known, nor the rate before this change.

## Cost
The simulator takes about 0.43 s of CPU a seed (300 seeds), against 0.36 s (200 seeds).

Requests for each second of CPU, from `kedge-lab bench --seconds 2 --client-threads 2 --server-threads 1`, with development builds run alternately on a busy machine. The new build also has the clock's veto, the wait for marks and that day's other changes.

| | 0.4.0 | New |
|---|---|---|
| Leased derive | 504,000 and 452,000 | 483,000 and 442,000 |
| Plain derive | 18,400 and 18,700 | 18,500 and 18,600 |
| Get | 79,600 and 78,300, and under a profiler 45,700 | 74,500 and 74,800, and 46,700 |
| Put | 6,790 and 7,040 | 7,160 and 7,100 |

Runs differ by more than the builds do, but gets may be 5% dearer. `Permit::read` rose from 1.6% to 5.4% of the client thread. It now notes lifetimes' ends for a dated read, and looks for unmarked blocks.

### Release builds on an idle machine
Those runs were too noisy to show the cost. Four alternating runs of `kedge-lab bench --seconds 4` gave these thousands of requests for each second of the servers' CPU:

| | 22fe5257 (0.4.0) | d70c235e |
|---|---|---|
| Library get | 132 (122 to 135) | 109 (100 to 125) |
| Library derive | 887 (836 to 902) | 817 (755 to 861) |
| HMAC | 102 (99 to 105) | 92 (82 to 94) |
| Plain derive | 37.1 | 34.9 |
| Plain get | 28.0 | 27.0 |

Puts were level. Comparing the code of the two builds showed two needless costs. Both are removed, but neither gain has been measured:
- Each read's future had room for a copy of the `Permit`, with its lease, because the copy lived across the wait for a mark. Only a read that must wait keeps it now, in a box.
- Each read and each use of a key loaded a random slot of the 128 KiB table of unmarked keys. The table is now skipped while every change is marked. That gains nothing under steady writes.

These costs are new too, and remain. None was measured by itself:
- A read or a use of a key hashes its name with SipHash, to find that slot.
- A dated read allocates the cell in which the store notes lifetimes' ends.
- A query, such as an HMAC, boxes a second future inside that of `Client::answer`.
- `Call` has grown by the client's clock, and `answer` and `serve` each keep a copy in their futures.

The leased derive does not pass through `Client::answer`, and the cause of its loss was not found.

After two cuts to the cost of reads, at 9290ed2d, four alternating runs gave these thousands for each CPU-second, as median and range, for 0.4.0 and then the new build:
gets 117 (93 to 123) and 106 (104 to 111); HMACs 95 (82 to 101) and 83 (80 to 89); derives 816 (782 to 846) and 788 (779 to 819). Puts were level.
