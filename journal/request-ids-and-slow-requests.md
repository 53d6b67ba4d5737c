# Request ids, slow requests and usage

A model that ran a large fleet as a new user could not tell why one request was slow, which app was at a limit, or which secrets were still read. The answers had to cost a request without an id nothing that can be measured.

## Carrying the id
| Option | Verdict |
|---|---|
| A field of `Call` | Each waiting request holds several copies of it, and every place that records would need it |
| A frame that wraps the request | The type would be recursive, and the client picks a request's path by its kind |
| A frame ahead of the request | A repeated datagram would lose it |
| A last field of the frame, and a task-local value around the future | Chosen. Without an id, neither takes a byte |

A header that is no valid id is ignored. Proxies add such headers, so a refusal would break programs that worked before.
The id is not in a write's block, which would have cost every node 55 bytes for each write. So `export` may have shown a copy without it, and at first then showed the write again. A model tester got 800 of 800 writes twice, which broke the promise of one line for each. The later line now has an event of its own.
Derives stay sums in the trail, since a fleet that traces everything would otherwise fill it in minutes.

## Where the time went
A slow request rarely has an id, so every request that waits is timed. Reading the clock around each wait was not tried. The scheduler already knows when each step was woken and when it began, so a wait only names its phase, and the time between two polls goes to that phase and to the queue. A leased derive has one step, and is compared with its limit where it is counted.

The log is in memory, and fetched like the trail. In the process's log it would have told the host which apps and instances ask for what, and an operator would have had to search 200 files.

`kedge-lab bench --seconds 4 --only derive,derive_plain,get,put`, five times each in turn on an idle machine with 32 cores, with no ids. Requests per CPU-second, as median and range:

| | Before | With ids, timing and usage |
|---|---|---|
| Leased derive | 818,000 (803,000 to 877,000) | 820,000 (797,000 to 857,000) |
| Plain derive | 29,200 (25,400 to 30,000) | 28,400 (25,800 to 31,600) |
| Get | 87,800 (85,600 to 92,800) | 86,300 (80,300 to 89,400) |
| Put | 9,280 (9,020 to 9,570) | 9,250 (9,070 to 9,950) |

Each median is inside the earlier range, which could hide a cost of about 3%. The three parts were not timed apart.

## A derive with an id
A fleet that traces sends an id with every request, and a plain derive with one took the general way. Now HTTP/1.1 finds the id without building a map of headers, HTTP/2's derives wait as one whatever their ids,
and `Server-Timing` is written from integers. The task-local value has a place for each request, so a denial still gets its own id. The parts were not timed apart.

| Thousands a CPU-second, three runs in turn | No id | With one, before | After |
|---|---|---|---|
| HTTP/1.1 | 39, 34, 38 | 33, 28, 31 | 34, 30, 36 |
| HTTP/2 | 125, 112, 123 | 63, 54, 67 | 93, 82, 93 |

The rest was not profiled. Three more headers that never repeat must be coded. A library read with an id still waits as a future, and [not as bytes](reads-wait-as-bytes.md); that was not timed.

## Usage
Nodes' reports to the registry name only the busiest app. Figures for 5,000 apps in each would load the registry all the time, for a command that is run now and then. So the command asks every node. The counts are added under the lock that an app's rate takes anyway.

## Unused secrets
A last-read date in each record would make reads into writes. Fetching the nodes' trails sees only hours, and nothing of nodes that have left. So it reads the exports that an operator keeps.
The first version checked only where those began. A model tester gave it an old export, and it listed every secret and exited with 0. It also compared times as text, so a line that a log shipper had rewritten hid a read.
