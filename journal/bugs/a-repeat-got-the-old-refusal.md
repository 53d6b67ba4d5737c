# After a 504, the agent's next write got the old one's refusal

**Found by** a model that tested the clients, in two cases on real processes.

**How it showed.** A Vault put got 504, and the sequencer had refused it for a full quota. After the quota was raised, that agent still gave 429 to each repeat. And over a minute after a 504, the next put of a secret with a lifetime got `clocks_disagree`, although all clocks agreed. Through Vault's interface it did so for ever.

**Cause.** The agent ends a write in doubt by a futile write under the same nonce. That write took on the hash of its caller's call, so the sequencer took it for the first attempt, and gave that one's answer. The nonce also carries the first attempt's date, which can get the futile write vetoed. The agent knew only two refusals to mean "ended", and passed any other to its caller.

**Fix.** Each futile write has a call hash of its own. After any other refusal that is not an outage or an overload, the agent sends a second. If the sequencer has taken the nonce, that one gets "reused", whatever the first got.
A list of the refusals that bind was not chosen: a node gives some of them by itself, and those bind nothing.

**Cost.** One more round trip in those cases.

**Tests.** `a_repeat_does_not_get_the_refusal_that_its_first_attempt_never_heard_of` and `the_date_of_a_write_in_doubt_is_no_veto_on_the_next`.
