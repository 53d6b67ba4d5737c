# A new key took the numbers of the destroyed one whose name it had

**Found by** a model, looking for other ways to [reuse a number](a-restored-key-reused-a-number.md).

**How it showed.** A key was destroyed, and another made under its name, as any transit encryption does by itself. Its version 1 called the old key's HMACs false.

**Cause.** A destruction left no trace of the numbers.

**Fix.** It leaves a reservation, the record that already makes a sequencer skip the numbers which a failover dropped. That now stays until a key has passed it, so a refused creation does not erase it.

**What did not work.** A leap for every new key needs no record, but Vault's clients expect a first version of 1.

**Cost.** No format: 0.5.0 reads such a record, though its own destructions leave none. Each destroyed name keeps a record with no value, outside the quota. An import still brings its own numbers.

**Test.** `a_new_key_takes_no_number_of_the_destroyed_one_whose_name_it_has` in `kedge/tests/key_restores.rs`.
