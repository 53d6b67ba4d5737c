# CI in half the time

## The problem
A cold run took 22 minutes on 32 cores, so changes landed without one. It kept no test's time. It could also pass without checking: a missing tool skipped 51 tests, and the mutations were only compiled.

## Where the time went
Each part was timed once, mostly while other builds kept the machine at a load of 30 to 70. So the CPU times say more than the waits.

| Part | Seconds, one after another | CPU-minutes | Longest |
|---|--:|--:|--:|
| Building every test program, cold | 142 on 32 idle cores | 42 | |
| Clippy, and again for libFuzzer's few lines | 44 and 58 | | |
| The simulator's 237 tests in `src` | 3,359 | About 56 | 160 s |
| Its searches and scale tests | | 8 | 210 s of CPU |
| The models | 94 | 2 | 28 s |
| The registry's 450 rule tests | 741 | About 12 | |
| 406 tests with a cluster, without the upgrades | 3,103 | 14 | 99 s, but for one that failed |
| The lab's 40 | About 380 | 5 | 65 s |
| Python's 49 files, each alone | About 1,300 | 9 | 202 s |
| The independent check's 15 faults | 445 | 14 | 445 s |
| The mutated copy, and 41 of its mutations | 352 | 40 | |

A test with a cluster used 0.27 cores on average, and at most 1.3, but reserved four. So the machine was nearly idle while seven of them ran, and the simulator's tests waited behind them.
None began before clippy, five old releases and the mutated copy were built.

## Options
| Option | Verdict |
|---|---|
| Reserve one thread for each test, in one queue | No: servers would compete as equals with 30 simulations, and miss their timers |
| Two queues side by side, with simulated time niced | Chosen. Real time needs about half of the cores and gets them first. A cluster reserves two threads, so 2 cores still run one at a time |
| Share a cluster among tests | Not needed, and one test's orders would reach the next |
| Split the searches by seed range | No: each asserts that every fault struck over its whole range, and the longest takes under a minute on eight threads. They start first, and reserve their threads |
| pytest-xdist | No: which files share a worker's cluster would be chance. Each file has its own process, and each passed alone |
| Build with `-p` for one test | No: other features recompile the dependencies. For the registry that took 101 s and 48 crates |

Both queues run from a list of the built programs, since the other builds hold cargo's lock. The mutated copy starts from a copy of the compiled dependencies. CI builds without incremental state; that gain was not measured alone.

The longest path is now the build and then the independent check: about 10 minutes. All parts together take about 230 CPU-minutes, or 7 minutes of 32 cores. Both figures are reckoned from the table.

After a change to one line of the registry, one rule test took 11 s with its build, and one test on real processes 13 s.

## Checks that could pass without checking
| Check | Now |
|---|---|
| Skipped tests | Fail when `CI=true` |
| The mutations | A twentieth run, chosen by the commit. Every `caught_by` is also compared with the built programs' lists: five had named no test since the tests became one program, and the check of the source had passed them |
| An order with no basis, in `custody.rs` | It returned as soon as the command refused, which it always does, so the registry was never asked. It asks both |
| Two pinned seeds of lasting faults | One's rule has a rule test. The other got a mutation, which its seed still catches |
| Two bounds in seconds, in Python | Count the peer's own ticks |
| The Python tools | Pinned, with what they need |

I left three suspected flakes. The caps in `seeds.rs` and `lasting.rs` are on fixed seeds, so one commit always gives one result. `test_recipe.py` allows 6 s for eight derives of a few milliseconds.
The lab's tests of the toll stay ignored: they measure a node's capacity, which needs six cores that nothing else uses.

## Wrong guesses
- I expected the searches to be the longest tests. The simulator's scripted tests cost seven times as much.
- I expected the clusters to need their four threads. They mostly wait for timers.

## What whole runs showed
| Run | Took | Failed for want of CPU |
|---|---|---|
| A fresh clone, on a machine at a load of 100 to 330 | 22 min | Two of the lab's promises, HAProxy's test, two of RSA's, the independent check, and a simulator's test that was taken for hung |
| Warm, beside searches on about 14 cores | 12 min | `clients_that_keep_arriving…` |
| A fresh clone, on an idle machine. The build took 144 s | Stopped at 7 min | `clients_that_keep_arriving…`, with 235 rounds for at most 200, and the making of an RSA key, which got 429 |

So nicing was a wrong guess. A node's client threads and its slow jobs run below its own priority, and it refuses work when they wait for a core. That cause is inferred from the answers, and from the load.
The tests that wait for real time now run after the others, with no test's limit changed. That gives up the 12 minutes: I reckon 14 from a fresh clone.
Not tried: `SCHED_IDLE` for the other steps, or keeping them to half of the cores.

HAProxy's test had failed once before with no known cause. This time a node that was not being stopped answered its probe with 503, at a moment when the registry replaced a starved sequencer, and `shutdown-sessions` cut its writes.

`SCHED_IDLE` was tried later, for 16 mutations at a time beside the tests that wait for real time. Five of those failed, and `status` called a node stalled. So it does not protect them either.

| Later runs | Took | Result |
|---|---|---|
| 43789dbb, a fresh clone | 984 s | Passed |
| 352840a4, warm; a fresh clone | 881 s; 970 s | Passed |
| b9609f17, beside some builds | 1,009 s: 93 to build, 357 for the computed tests and mutations, 557 for real time | Two rule tests failed rightly. `an_earlier_releases_audit_cursor…` found a node of 0.6.0 unclosed at a load of 130, and then passed 6 times of 6 |
| 258fb042, warm; a fresh clone | 734 s; 947 s | Passed |
| 4f9bb543, on 26 cores at a load of up to 150 | Stopped after 30 min | [A revocation's test](bugs/a-test-forgot-the-old-lease.md) was wrong. The other 1,242 that had run in real time passed |
| 2e029638, warm, beside some builds | 919 s: 102 to build, 293 for the computed tests and mutations, 521 for real time | Passed |
| f73d9b6e, already built | 697 s | [An upgrade test](bugs/a-test-took-killed-nodes-for-stopped.md) was wrong |

**The 12 minutes are missed:** a fresh clone takes about 16.
