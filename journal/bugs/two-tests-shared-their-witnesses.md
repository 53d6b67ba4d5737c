# Two tests shared their witnesses

CI failed once on `the_cluster_of_0_7_0_starts_by_its_witnesses_without_the_slot_that_was_off_duty`: no read in 120 s. It had printed only the logs of the empty cluster whose ports it borrows, so that run's cause can't be proved. This is the only one that I could make happen.

## The cause
An archive's witnesses have fixed addresses, so the two tests that open it take turns by a lock. The lock belonged to the witnesses, which were dropped *before* their cluster. So the first test's replicas still ran while the second's witnesses started, and both are the same cluster.
If two of those hear a note, they remember a later state. The second cluster has then gone back, and rightly waits for `recover`.

The failed run took 127 s, so it had waited about 5 s before its 120. That fits a wait for the lock.

| Experiment, beside builds at a load of 40 to 100 | Result |
|---|---|
| The start alone, in a network namespace of its own. 160 on the build that failed, 80 on this one | All served |
| The first cluster stops all at once, up to 1.5 s into the second's turn | 40 of 40 served |
| Its replicas stop one after another, and hand over the lead | All of about 100 served. In 3 of 56 with a count, one of the second's witnesses had stored a note of the first |
| It commits one write in the second's turn | 3 of 3 never served, and `status` said that the registry had gone back |

So the leak is real, but needs an entry with news in that moment. The first test ends with two rotations, which may leave one. I did not see that happen by itself.

## Wrong guesses
- Another test takes the borrowed ports while this one waits. They are reserved for as long as its folder exists.
- A test binds the witnesses' port on every address. None does.
- A copy starts only once. Each test unpacks its own witnesses' folders.

## The fix
The cluster holds the lock, until its servers have ended. A cluster that fails now also prints the logs of servers that the test started itself, and this test prints `status` whenever that changes. It costs nothing.
