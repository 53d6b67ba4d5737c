# An old agent erased a history again

**The problem.** A soft delete through 0.1.0's agent copies two values and then erases the secret, with all its other versions. 0.4.0 refused the copy, which stops it.
That guard was deleted with the other code for old programs, together with its test. A model tester found the loss by running an old agent.

**The wrong guess** was that old programs fail cleanly once nothing serves them. But this one speaks only frames that are still current.

**Fix.** The refusal is back. An upgrade step alone would turn one forgotten agent into lost data. Refusing every put under `.vault-deleted/` is shorter, but would stop `restore --app` from an old backup.
