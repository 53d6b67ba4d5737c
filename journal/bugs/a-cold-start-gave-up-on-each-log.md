# A cold start gave up on each log before it had arrived

**Found by** a model tester of the core, on real processes whose links carried 20 MB a second.

**How it showed.** After a power loss, with slot 0 behind or empty and a log of 24 MB, the registry formed no group in 90 s, and moved 3 GB.

**Cause.** Silence was taken for absence. A pong waits behind a log on the same link, and after 500 ms without one the coordinator dropped its
attempt, and then the log when it came. Each repeat of a request, every 300 ms, queued another copy. And slot 0 always went first, so the
logs had to travel before anything could begin.

**Fix.** In `consensus/src/cold_start`:
- The slot with the best log coordinates first. The group then forms among those that have it, while the others' copies are on their way.
- A silent participant is waited for, up to 10 minutes. It is given up if its link breaks, if its slot has another process, or if another slot
  does not hear it either. A transfer blocks only the link that it is on, so the others' reports tell the two cases apart.
- A request is repeated only once a later ping has been answered. Links keep their order, so nothing is then on its way.

The first point alone is not enough: an admin's leave for a dead slot goes to one replica, which may be the empty one.

**Not taken.** A hint from the links that bytes are arriving. It would cover the way to the coordinator but not the way from it, where the
coordinator's own pings are what waits.

**Cost.** No message changed. If only the link between the coordinator and one participant is cut in mid-attempt, the others wait until that link
is closed, 10 s, where they waited 0.5 s. Raft may still send up to 1 MiB of the log a second time.

**Tests.** `consensus/src/tests/slow_links.rs`, on links with a rate. Two of its three tests made no progress without the fix. The third guards the
way out for a participant that has lost power.
