# A promise that was called off barred a replica's restart for good

**Found by** a model tester, on real processes.

**How it showed.** One replica of three was paused while the others restarted in turn. It resumed, and `status` was SAFE. Much later another replica was lost, and this one was restarted in good order. The registry had no quorum, and only an empty disk cured it.

**Cause.** Two things.
- On resuming, it heard one new process and still remembered the other's old one. That looked like a group without a quorum, so it began a cold start, and promised itself a later group. The others ignored it.
- A promise stayed on the disk until a later group formed. A process with such a promise can't be the second slot of a shrunk group, since for all that the leader knows, the later group exists.

**Fix.** A coordinator makes its own promise only after another slot has made one. And from format 4, a process that votes in the old group again erases its promise, whatever the cause was.

That is safe because the vote was committed after the process had dropped the promise. A new group forms only if all promises were held at one moment, and after that moment the old group commits nothing. The model `shrunk/one-of-three` now calls one cold start off and erases promises, and finds no fault. If a mere learner erases it, the model finds a stale confirm in 9 steps.

**What erasing may forget,** and what guards it.
- A repeat of the old request would be promised again, while its coordinator still counts the first answer's log. So a process promises no attempt twice.
- The next promise could pass for stored while the erasing write is under way. So the disk's record of what is durable falls first.
- The number may be that of a group which did form, if most slots have since gone back from it. From format 4 [two groups of one number](two-groups-of-one-number.md) share no term. Before it, the promise stays.

**What failed.** With its own promise last, a coordinator at first promised a rival's lower attempt meanwhile, and sent it the whole log. On a slow link that held up its own attempt for 9 s, which an existing test caught. It now refuses lower attempts from the start.

**Cost.** A cold start waits for one more sync. No new message or stored value.

**Test.** `consensus/src/tests/called_off.rs`. The tester's script passes, and fails on the build before.
