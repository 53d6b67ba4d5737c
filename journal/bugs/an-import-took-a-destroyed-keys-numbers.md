# An import took a destroyed key's numbers

**Found by** a model, while it fixed other bugs in keys.

**How it showed.** A key was destroyed, and another was imported under its name. Both had a version 1, so the old key's HMACs and signatures were called false.

**Cause.** An import keeps its numbers. The cluster kept only the destroyed key's highest number, which can't tell a stranger from that key's own restore.

**Fix.** A destruction leaves each number with 32 bits of its material's keyed hash, added to those of the name's earlier keys. An import that differs at one of them is refused.
Refusing every import below the highest number was simpler, but would have ended `restore --key` after a destruction by mistake.

**Cost.** Up to 9 bytes for each destroyed version, for good and outside the quota. A name remembers its lowest 6,553 numbers. A key that a service made by accident bars its name to Vault's key even once it is destroyed, unless its number had leapt.
No format changes. A sequencer of 0.5.0 neither leaves that record nor heeds it.

**Test.** `an_import_gives_a_destroyed_keys_number_only_to_the_same_key` in `crates/kedge/tests/key_restores.rs`.
