# After a rotation and a rewrap, a service could not open its data

**Found by** a model, as a tester.

**How it showed.** Vault ignores `context` for a key that is not derived, so a service sent one and its rewrap job none. After the guide's rotation the rewrap got 200, and the service could not open the result. A derived key, once rotated, read as not derived and encrypted with no context.

**Cause.** What a context means was a property of each imported version. A rotation's version always bound it.

**Fix.** An import notes the use in the key's record, and each rotation stores it beside its seed. So it outlasts the imported versions, and comes back with a restore.

**What did not work.** Reading it from the oldest version at each use needs no format, but changes what opens on the day that this version is dropped. Refusing the rewrap would also refuse every service that never sends a context.

**Cost.** Format 6, since 0.5.0 would bind the context. Such a version stores about 40 more bytes. A key that was imported before the raise gets the note when its import is repeated.

**Test.** `a_key_that_ignores_a_context_does_so_after_rotations_and_a_restore` in `kedge/tests/key_restores.rs`, and two beside a real Vault in `python/tests/test_key_import.py`.
