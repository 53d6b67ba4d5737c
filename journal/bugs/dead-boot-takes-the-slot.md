# A dead boot took the running one's slot

**Found by** a model tester of the core.

**How it showed.** A node sent its registration to a replica that had stalled, and was restarted. When the replica went on, the dead process was seated. The live one was told that a newer boot had replaced it, and refused for good.

**Cause.** Nothing ordered two boots. A nonce never aged, and any process that had not yet departed counted as a reboot.

**Fix.** A nonce carries the epoch at which the replica gave it, and the candidate takes that to the leader, in a field that was zero until seating. The leader seats no boot whose nonce is from before the present holder was seated.
The replica then gives that process a new nonce, so one that lives attests again and gets the slot. Otherwise a process keeps its nonce, or a storm of joins would outrun every attestation.

**Cost.** No new format; it holds once the replicas run this release. A boot that is overtaken waits up to 2 s more. After a power loss a node may attest twice, up to 0.4 s apart. Neither was measured. The nonce's tag has 72 bits in place of 128.

**Test.** `registry/tests/rules/reboots.rs`.

**What the first fix broke.** It gave the epoch six bytes of the nonce. Each skipped era adds 2^40 to the epoch, so after a few recoveries with `--accept-loss` the epoch was cut, every boot looked overtaken, and no key node could restart.
The simulator's rounds of rollbacks found it in 4% of seeds. It now has seven: `a_nonce_holds_the_epochs_of_the_last_era`.
