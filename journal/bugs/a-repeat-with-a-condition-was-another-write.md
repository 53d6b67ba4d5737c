# A repeat with a condition was another write

**Found by** two model testers, who followed the advice that the errors then gave.

**How it showed.** The network held a `kedge put`, which exited with 6. The user repeated it with `--if-version`, and then put a new value. The held attempt put the old one back.

**Cause.** The sequencer [knows a repeat](a-late-write-undid-what-followed-its-repeat.md) by a hash. That was of the whole write, or [of all but its key](pythons-repeat-had-another-key.md) if it had one. So an added condition made another write, and so did an added key. The first answer was to change the advice.

**Fix.** The library sends one hash with every write, its *intent*: the values that it would store. That leaves out keys, conditions, lifetimes, a batch's order and Vault's `cas`.
Working it out at the sequencer would have needed the raise, since two releases must give one id the same hash. It does so only to check a write that came without one, so that a repeat at an upgraded agent still stops it.

A tester then found three gaps, of which the first two came with this fix.

| Gap | Mend |
|---|---|
| The same value with another lifetime passed for a repeat, so a held `--ttl` ended a secret that had been stored for good | The sequencer notes the last twin's lifetimes, and others count as a change |
| A repeat at an agent of 0.7.0 did not stop an attempt at an upgraded one | Each write is checked under both marks |
| Nor did a repeat in plain HTTP | From format 8 its node works out its intent. It stops others, and is never stopped itself |

**Cost.** The sequencer hashes each library write once more, and from format 8 each plain one. That was not measured. More writes count as the same, so more are sent twice: a conditional delete, say, after any other of the last 2 s. One whose condition names the name's last change is spared, since it can undo nothing later.
A held Vault put with a `cas`, from an agent of 0.7.0, is not known by its repeat at an upgraded one. It can apply only if that `cas` holds again.

**Tests.** `a_repeat_may_add_a_condition_a_key_or_a_lifetime`, `a_write_that_names_the_last_change_is_not_overtaken` and `a_late_write_undoes_nothing_although_its_repeat_added_a_condition`.
