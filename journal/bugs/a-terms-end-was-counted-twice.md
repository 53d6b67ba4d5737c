# A term's end was counted twice

**Symptom.** `a_tenth_with_slow_disks_are_passed_over_in_two_seconds` began to fail after changes that did not touch terms. It counted two sequencers replaced for being starved, where it expects one. Its waits were within their limits.

**Cause.** The registry's leader was starved too, and was handing over. It decided to end the sequencer's term and counted that, but a leader that hands over takes no proposal. The next leader ended the same term, and counted it again.

**Fix.** A leader that is handing over judges no term. The test is unchanged.
