# At format 5 an import's marks became retirements

**Found by** a model, as a tester of the fixes to named keys.

**How it showed.** Beside 0.5.0, a restore exited with 0 and left every seventh version retired, a disabled key could not be restored, and 0.5.0's repeat of an import left a hole. With only new programs, a repeated import undid a retirement that was acknowledged meanwhile.

**Cause.** [An earlier fix](a-half-imported-key-was-used.md) marks an unfinished key by retiring its newest version. It looked free of any format, but gave a stored value a new meaning. Release 0.5.0 never clears the mark, so the client cleared it with `Retire`, and had to guess which retirements were its own.

**Fix.** Marks are written only from format 6, and an import sends no `Retire`. Below that a restore sets the period last. Its repeat can't tell an interruption from a later change, so it names the settings that the key lacks, and fails.

**What did not work.** Dropped on paper: mending only a key with holes. That still races with a retirement, and does nothing after a return to 0.5.0.

**Cost.** Until the raise a half-imported key is in use, as in 0.5.0.

**Test.** `kedge/tests/key_upgrades.rs`. The race itself has no test, since the write that raced is gone.
