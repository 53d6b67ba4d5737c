# A joiner that was sent back kept a disk error for ever

**Found by** the simulator's disk storms, seed 13105.

**How it showed.** A joiner could not list its folder for some seconds, and was sent back. Long after the disk worked, it still refused with that error.

**Cause.** It stayed out until its secret was saved, and had no present key to save it under until it was let in. Only a failed open of the store let it ask again after a pause.

**Fix.** Any such error does. **Cost:** a joiner whose secret can't be saved asks again now and then.

**Test.** `disk_faults::storms::a_joiner_that_was_sent_back_before_it_could_save_its_secret_asks_again`. It is that seed, so a change to the code may take it another way.
