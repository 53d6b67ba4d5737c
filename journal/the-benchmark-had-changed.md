# Library derives had not become dearer: the benchmark had changed

`kedge-lab bench` gave 946 thousand library derives per CPU-second, and 1,183 thousand at `first-working`. The first suspect was
the server, and reading the clock less often had not helped. One clue had been passed over: `compare`, which drives both
builds with one load, saw no difference. So each lab was run against each server, with `--kedge`, on a busy machine.

| Thousands per CPU-second | The server of `first-working` | The later server |
|---|---|---|
| The lab of `first-working` | 1,318, 1,320, 1,340 | 1,234, 1,259, 1,435 |
| The later lab | 856, 1,057, 986 | 967, 1,046, 945 |

When the comparison came to share the benchmark's loops, their lanes moved from ordinary tasks to a `LocalSet`. That runs 61
tasks and then lets the library's driver write, so the server got more and smaller reads. A derive's HKDF takes 0.14 µs. Over half
of its 1 µs is the kernel's, which is paid for each read and write, so the size of a batch decides the figure.

"Run the benchmark's lanes as ordinary tasks again" restores the earlier load, for every system alike. No server got faster by it,
and `bench` or `compare` figures from the commits in between don't compare with others. Afterwards, on 8 cores, the tag gave 1,145, 1,148
and 1,081; the lab with the `LocalSet` 1,025, 1,021 and 966; and the mended one 1,098, 1,150 and 1,254.

It also explains the loss past saturation. With the `LocalSet`, 61,440 requests in flight used all 12 of the load's cores, and
left the servers a fifth idle or so. These are separate series on a machine that ran nothing else, with the same client port:

| Millions a second | `derive` | `derive_flood` | The slowest client in the flood, over the mean |
|---|---|---|---|
| `LocalSet` | 4.7, 5.3, 4.6 | 3.5, 3.7, 3.7 | 0.86, 0.82, 0.84 |
| Ordinary tasks | 5.2, 5.6, 5.2 | 6.5, 8.1, 7.7 | 0.62, 0.65, 0.65 |

So `derive` is not the servers' peak: with more in flight, batches grow and each derive gets cheaper.
