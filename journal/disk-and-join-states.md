# A node's disk and its join are enums

## The problem
A design review found that fixes had added conditions where states were needed. Seven fields said what state a node's disk was in: `ledger`, its `is_checked`, `opening`, `log_end`, `glanced_with`, `is_disk_heeded` and `empties_at`.
Several files set them, and the three places that closed the store each reset another subset. The join had four such fields. An idle joiner told the registry that it was `Opening`, so `status` said "it is checking its disk" of a node that was copying.

## The design
`node/disk.rs` has `Locked`, `Opening`, `Unchecked`, `Checked` and `GivenUp`, and every step between them. `node/join.rs` has `Outside`, `Idle`, `Storing`, `SentBack` and `Member`.

| Question | Options | Choice |
|---|---|---|
| What a given-up disk holds | Nothing, or the state that it had | The state. Its jobs are still running, and another recovery may ask for its blocks before it is set aside |
| How an idle joiner says so | A new refusal, or a field of the report | `Report::is_idle`, from format 5. A refusal would again hide that it is copying. At format 4, `Report::at` still writes `Opening`, which is all that 0.4.0's registry understands |
| Whether stray guards are a state | | No. They are a fact about the keys, in any state of the disk, so `has_stray_guards` stays |
| Whether registration is part of the join | | No. Members register again too, for keys and certificates, so `Enrolment` stays apart |

## How it was checked
First came the enums alone. The simulator's traces of every message were the same before and after, by checksum and length, for 40 seeds of faults and 40 of rollbacks.
Then came the two intended changes, each with a rule test.

## What writing the states down found
- I had assumed that an unchecked disk did not acknowledge. It did: only applying, fetching and answering pings asked `is_checked`. No failure is known to have come from it. Now only `Checked` acknowledges, and it repeats the ack that it held back, since the next block may wait for this one.
- A confirm that began before the store was closed could set `is_disk_heeded` for the log that was read afterwards, with other keys. A closed disk is now `Locked`, and its log's end is read and confirmed again.

The code grew by about 260 lines, where the review had expected it to shrink. The accessors cost more than the flags did.
