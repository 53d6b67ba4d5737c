# Hostile hosts around an unmodified binary

The promises are about hosts that lie: about time, about the disk, about the network. A test hook inside `kedge` would
be a switch that a real host could flip, and would test a different program. So every fault has to come from outside
the process, on one machine, with many clusters running at once and without root.

## Network: a proxy process for each server

The kernel here has no netem, so delay needs a proxy in any case. Network namespaces with nftables could do cuts, but
need privileges, and can't replay or flip bytes inside a TCP stream.

Each server gets its own `127.x.y.z`, listens on a hidden port, and advertises its proxy's. Servers and clients bind
their outgoing connections to their own address, so a proxy knows both ends, and the region is three bits of the address.
A connection crosses one proxy, that of the host dialled. A cluster claims its `127.x` by holding a socket, which the
kernel frees however the lab ends.

A cut holds bytes back instead of closing the connection. That is what TCP does in a partition, and it is the harder
case: nobody is told, and old messages arrive after the heal.

## Clocks and disk: a preloaded library in C

The rest of the project is safe Rust, so I tried to do without the 190 lines of C.

**libfaketime** (0.9.10, Debian's), with a Rust program that reads `Instant::now()` a million times and then waits
200 ms in `recv_timeout`:

| | One clock read | The 200 ms wait |
|---|---|---|
| Nothing preloaded | 30 ns | 0.20 s |
| libfaketime, rereading its file at each call (offsets 0, +1 h, −1 h) | 5,200 to 6,300 ns | Had not returned when the run was killed at 25 s |
| libfaketime, rereading once a second (offset 0) | 610 ns | Had not returned at 5 s |
| Our library (offsets 0, +1 h, −60 s) | 30 to 40 ns | 0.20 s |

Rust's timed waits give the futex system call an absolute deadline on the monotonic clock that the process sees. Our
library moves that deadline back to the real clock. That libfaketime doesn't is my reading of the hang; I did not trace
it, or try a newer build. Even without the hang, a fault that starts in mid-run needs the rereading mode on every
server for the whole run, at 20 to 200 times the cost of a clock read.

libfaketime also has nothing for the disk. A full disk and a power loss need to see each write and each sync:

- **A Rust `cdylib`** would be the same code, with every line `unsafe`. It would also have to define the variadic
  `syscall`, and be built before the lab that embeds it.
- **FUSE** is possible in safe Rust, and could lose unsynced renames too. It needs `/dev/fuse` and the right to mount
  wherever the tests run, and leaves a dead mount behind a killed lab. I did not build it.

So the library stays. It logs how to undo each write, and each completed sync; a power loss replays the undo log for
what no sync covers. Its limits: renames and deletions count as durable at once, and a server that made system calls
without the C library, or wrote through `mmap`, would escape it.

## Children that die with the lab

`PR_SET_PDEATHSIG` needs `unsafe` between fork and exec, and fires when the parent *thread* ends. Instead, all children
join the process group of one `sh`, which waits on a pipe from the lab and then kills its group. That holds for a
SIGKILLed lab and for paused children.

## Checking derived keys

At first the checker compared keys with each other: one key for each request, and no key for two. That costs 24 bytes a
derive (690 MB for Harborline's 29 million), and says little about half of them, whose fresh context is asked only
once. It would pass a cluster whose nodes all derive the same wrong key.

The lab made every platform key, so it can do what no real host can: unseal the registry's root, work out a node's disk
key, and open the master secret. It then computes each key itself, with another library's HKDF, as the records stream
by, and keeps nothing. The price is that the lab knows the format of one file. Comparing keys with each other remains
for a remote cluster whose disks are out of reach.

## The load's own timer

Tokio's timers round up to a millisecond. Waits run from the scheduled send, so that would add up to 1 ms to a derive
whose target is 2 ms. The load sleeps on a `timerfd` instead.

## A starved load looks like a slow cluster

An early soak showed 17 s in which leased derives took over a second, with nothing in any server's log. I took it for a
product fault. The records' send times showed that the load process itself had been 1 to 2 s late, on a machine shared
with builds and other tests. So `waits.csv` now has the load's lag for each second, and `run` prints the cores that
servers, proxies and clients used.

## The load's own collapse

The first full hour of `soak.toml` broke no promise, and answered 60% on time. The load was up to 11 s late, and the machine was
swamped, so I blamed the machine again. That was wrong. Three more runs of 20 minutes, side by side, answered 40 to 53%: each fell to
nothing at a different moment, and stayed there for up to 11 minutes. Stopping the load's process for 3 s brought it on, and a
profile showed its one thread full of TLS handshakes, with 2,900 sockets open. A plain client dialled once for each waiting request.
With a backlog, every dial outlasted its 900 ms, and was made again. A plain client now dials two at a time, and waits still run from
the scheduled send. After the same 3 s stop, it was back in 9 s on a busy machine. Whether the library's own dials add to such a
storm was [tested later](storms-from-the-library.md).

The soak thus no longer makes an unbounded storm of reconnections, which now has a test of its own. Two runs of 10 minutes followed,
with 48 faults each and no broken promise. Seed 1 answered 99.6% on time. Seed 2 answered 95.9%, and that one is Kedge's fault: while
traffic in us-east was being altered, four terms ended in 8 s, the registry's patience doubled each time, and the fifth sequencer was
left for 23 s without an anchor. Nodes refused until 20 s after the fault had ended. That back-off was only a part of it:
see [links that keep breaking](links-that-keep-breaking.md).

## Checking an hour

The hour of `soak.toml` is 9.5 million requests. With answers made up by a sequential model and waits of 65 to 300 ms, the
checker peaked at 1.2 GB and judged them in 9 s. More than half of that memory is the histogram kept for each second and
kind of request: with two digits instead of three the peak was 0.5 GB. I kept three, since bounds are compared with the
percentiles.
