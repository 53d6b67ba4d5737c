# Keys that 0.5.0 destroyed left no trace

From 0.6.0 a destruction leaves the key's [highest number](a-new-key-took-a-destroyed-ones-numbers.md), and [a hash for each version](an-import-took-a-destroyed-keys-numbers.md). Release 0.5.0 only deleted the record.
A later key of that name can then have the same numbers, and calls the destroyed key's signatures and HMACs false, where it should say that it has no such version.

## A key that is made here: fixed
**Found by** a model, while it wrote the proof below. Only the import was on the list.

**Cause.** New keys leap only after a cold start. A cluster that was rolled from 0.5.0 through 0.6.0 may never have had one, so the new key began at 1.

**Fix.** In a cluster that began before format 6, a key's next number leaps if it is still among its era's first 1,000. That covers the next rotation of a key that was already made under such a name. A version that such a key already has can't be taken back.

**Not chosen.** Drawing the cold start's leaps at `format raise` would have changed a registry command, and left format 6 without the fix.

**Cost.** No format. New keys in those clusters [don't begin at 1](a-new-key-had-no-version-one.md), as after any cold start. A sequencer of 0.6.0 keeps the old rule.

**Test.** `a_key_leaps_once_where_an_early_release_may_have_destroyed_one_of_its_name`.

## An import: a limit
`known_issue_an_import_takes_a_forgotten_keys_numbers` shows it, on a cluster that the real 0.5.0 left.

| Run | What happened under 0.5.0 |
|---|---|
| A | A key `j` was made, gave an HMAC, and was destroyed |
| B | The same, with the name `k` |

Once the log is compacted and the audit trail has dropped those records, the servers hold the same in both, but for hashes of blocks that are gone. Now Vault's key `k` is imported, and a client checks an HMAC of its version 1 that does not match.
In A that is a forgery, and Vault's clients must get `valid: false`. In B it is the destroyed key's, which to the servers is as random as a forgery. They must answer both alike.

| Option | Verdict |
|---|---|
| Give the import other numbers | Its ciphertexts and signatures name the old ones, which is the reason to import it |
| Refuse imports, or never answer "false" for an imported version, in a cluster that began before format 6 | It wrongs A, which is nearly every import, and breaks programs that follow 0.6.0's manual |
| Search the audit trail or the backups | Neither need exist any more, and the trail has no hash by which to tell the key's own restore from a stranger |

No data opens wrongly, and nothing false is called valid. The destroyed key's proofs could not be checked in any case: the harm is "false" in place of an error.
