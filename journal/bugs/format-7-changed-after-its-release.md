# Format 7 changed after its release

Commit 258fb042 starts new clusters at format 7, so it is release 0.7.0. The work that followed it took format 7 for open, and [recorded](../freezing-0.7.0.md) its own build as that release. Every test of compatibility passed, since each compared that build with itself.

| Added at format 7 | What a cluster of the real 0.7.0 would have met | Now |
|---|---|---|
| `Note::restarts`, with no format at all | No witness opens its record | Format 8 |
| `Loss::is_damaged` | A log with an accepted loss does not decode | Format 8. At 7 the recovery still asks, and its words name the damage |
| `Links::remembered`, `Reach::remembered` | Messages of a stuck node are unreadable in a roll | Format 8. At 7 a read goes as at 6: [narrowed, not closed](a-write-that-was-only-read.md#what-is-left) |
| `Status::called`, and the meaning beside a sentence | `status` fails between the releases | Format 8. Below it the sentences are read |

The real release could not read 67 of the 879 recorded messages, nor 7 of the 398 commands.

## The new recordings
- Both clusters' archives are made by 258fb042's executable. The store's code has not changed, so its files stay.
- Each message and command that 258fb042's own tests take byte for byte stays. For the kinds that lost a line, the recorder ran on 258fb042: 1,299 unit, rule and cluster tests, with and without witnesses. That makes 1,161 messages and 403 commands.
- The upgrade tests roll the real 0.7.0 forward, back and forward under its own clients, with and without witnesses, and 0.6.0 as before.

## A check that had stopped
The independent check took format 6 for the newest, so since 0.7.0 began its `--upgrade-from` had neither shuffled releases under faults nor raised the format. It now goes to 8. Nothing makes that number follow the product's, so the steps for a release name it.
