# A second import stopped a key in use

**Found by** a model, as a tester of the fixes to named keys.

**How it showed.** While an import added two versions to seven, signing failed. One that passed 1,000 versions left the key unfinished for good.

**Cause.** An import was cut into writes without a look at the key.

**Fix.** It counts first, and one write starts at the key's newest version.

**Cost.** At most one more write. A key that gains over seven versions is still unfinished meanwhile.

**Test.** `an_import_that_would_overfill_a_key_leaves_it_in_use` and `a_key_in_use_signs_between_the_writes_that_add_a_few_versions` in `kedge/tests/key_restores.rs`.
