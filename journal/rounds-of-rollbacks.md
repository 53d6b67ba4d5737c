# Rounds of rollbacks in the simulator

## Problem
Model testers found over 30 ways in which `recover` lost writes or never ended, and 65,000 simulator seeds had shown hardly any. The old disasters stayed inside
the assumptions that `recover` exists to survive: harm was a minority's, a disaster struck one layer, and the registry went back only past a revocation or a second of anchors,
with no node's disk. `recover` followed within 4 s, so no second history grew. Admins never changed, and the oracle held one chain.

## Design
A model that did not write [the new recovery](name-the-registrys-histories.md) wrote a generator and an oracle from the promises and the proved limits.
[The manual](evidence/simulator.md#rounds-of-rollbacks) lists what they do.

- **The oracle asks who could know,** and not what the code decides. Each node's memory is the applied block that its disk opens to, and the orders that it has served
  with for a second. It travels with the copies of its disk. A fact may be missing only if no such witness was heard, and a majority of the registry was harmed.
- **Each write has a name of its own,** so one list shows which history a node serves.
- **The admin reads the real text of `status`.** A remedy that is missing or wrong is then a failure to make progress.
- **CI pins scripts, and only 20 seeds.** Any change of the protocol moves every seed's run. A script of set disasters stays what it is.

## On the old code
With 0.3.0's logic and an empty format 4 (ebd58ed), 139 of seeds 0 to 299 failed: 57 recoveries went on without a majority that could vouch, 22 answers or nodes lacked a known write or order, 16 clients read
behind themselves, 14 terms had two chains, 13 recoveries dropped an order, 12 numbers had two meanings, and 5 recoveries did not end. Only the harness's calls that need format 4's types were taken out.

## What it found in the new recovery
| Find | Outcome |
|---|---|
| A plain `recover` dropped writes, and once a change of admins, that most members showed, because one node came back from a higher era of another history | Mended; `a_node_from_a_later_era_takes_no_writes_away_unasked` |
| A node that objected, and lacked the keys to its disk, did not hold up a plain `recover` | Mended |
| Stored blocks of a lost history, with a higher term, kept nodes from acknowledging any more | Mended |
| After the registry went back to the middle of a recovery, that waited for ever for one node's data | Mended |
| A node that was turned away went on saying `run kedge recover` | Mended |
| The only whole state began a copy from a damaged one, and the recovery waited for ever | The status now points to the state that was set aside |
| A registry of a higher era is brought back, and running nodes give up writes that they took since in a lower one | First held to be a limit. [Mended](bugs/a-late-node-gave-up-unasked.md) |
| `--accept-loss` showed no loss, though a member with damaged records had applied later blocks | Mended |
| A nonce held 48 bits of the epoch, which a few accepted losses pass. No key node could then restart | Seven seeds showed it within minutes of that change. Mended |
| A node seals its secret under a new key before it has saved the view that leads to it, and the registry then goes back. No recovery ends | [Mended](bugs/keys-that-no-view-led-to.md) |
| A replica with a disk from an abandoned recovery never votes again | [Mended](bugs/a-disk-from-an-abandoned-recovery.md) |
| Only a joiner that saved no view has the last writes, the registry is empty, and a plain `recover` goes on without them | [Mended](bugs/a-joiners-writes-were-dropped.md) |
| `--accept-loss` waits for ever for one running node's data | [Mended](bugs/keys-that-no-view-led-to.md) |

Seeds 0 to 699 passed at daec24b. Of about 220 more at 3579b2c, 13 failed: seven for the nonce, and six for the open finds, of which two only look alike.
A seed takes about one CPU-second.

Later runs, as those were mended. Each change of the protocol moves every seed, and no build has run 20,000.

| Build | Seeds | Failed |
|---|---|---|
| Before the fixes | 0 to 999 | 11 |
| With the first fixes, and an oracle that excuses less | 0 to 3,999 | 12 |
| Before [the groups' terms](bugs/two-groups-of-one-number.md) were drawn by chance | 14,000 to 15,249 | 1, for that |
| After | 16,000 to 17,499 | 1 |

That last one, 16563, is the oracle's by its trace, and is not mended. A node vouched and was then emptied, and the oracle had forgotten that fence when one replica went back.
The replicas that kept two states had hidden behind the admin, who simply recovered again. So a node that refuses without an objection now fails a run.

## Wrong guesses
- Most first failures were the harness's. It opened disks with the running replicas' keys while none ran, and it opened what a power loss would leave, which brought back files that a host had removed.
- A number was first judged whenever a read showed it. Going back to the earlier of two histories then looked like giving it again. It is now judged when a block first gives it.
- A node that has vouched and is then stopped still counts for that recovery.

## The old oracle's own faults
| Seed, at 9fd50b1 | Fault | Change |
|---|---|---|
| 69192 | A shown loss was compared with the last secret's version, though a block's highest may be no secret's | Compare with the kept block's |
| 46842 | The good disk was never given back if the registry was between leaders | Wait for a leader |
| 60085 | A node on a foreign folder could only ask forgers for the secret | The forgers stop first |
| | Any recovery after clocks had lied ended the checks that time never falls and that answers have an order | Only one in which time does fall |

Those three seeds run otherwise since format 4, and were not replayed with these changes.
