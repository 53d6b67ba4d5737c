# A key was in use between the writes of its import or restore

**Found by** models, as testers.

**How it showed.** After Ctrl-C of an import of 200 versions, AWS's `Verify` called a genuine signature invalid, and the key signed with an early version. A disabled key decrypted for a moment during `restore --key`. A repeat of that command disabled a key that had been enabled since, and retired versions again.

**Cause.** Both take several writes, and nothing told a half-made key from a whole one. So readers used it, and a repeat had to apply every setting again.

**Fix.** Each write but the last leaves its newest version retired, and the next one, which repeats that version, lifts that. No other key has a retired newest version, so that marks it as unfinished. Whatever rests on the newest version, or on all, is then refused, as are rotation and retirement.
A restore writes the settings before it finishes the key, and leaves those of a finished key alone. An import reads the key back, and fails if versions stay retired that its source uses: it had exited with 0 after Vault brought some back.

**What did not work.** Three designs were dropped on paper. A flag in the record needs a new format, and protects nothing before the raise. Importing all versions retired and finishing with `Retire` lets anybody's `min_decryption_version` finish half a key.
Refusing every use would stop a live key's decryptions while a later backup extends it.

**Cost.** No format. An import takes two more reads, and a restore writes its parts twice. A live key that gains over seven versions does not encrypt or sign until the last write. If a restore is interrupted while it so extends a key, its repeat applies the backup's settings. Sequencers of 0.5.0 let an unfinished key rotate, and its agents still try such a key's versions for AWS's `Verify`.

**Test.** `nothing_but_its_last_part_finishes_a_key` in `node/tests/rules/imports.rs`, `kedge/tests/key_restores.rs`, and `test_an_import_says_what_stays_retired` in `python/tests/test_key_import.py`.
