# The models: their sizes, and what each rule prevents

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/evidence/testing.md) is the one that is kept up to date.

`kedge-models` holds small models of the protocol, which [stateright](https://docs.rs/stateright) explores completely.
`foundings` also makes longer random runs, with fixed seeds.
With every rule on, no invariant breaks. With any one rule off, the checker must find a counterexample. Each safe case
also names states that it must reach, such as a commit in a new group, so that it can't pass by doing nothing.

```sh
cargo test -p kedge-models                                            # about 20 s on 2 cores
cargo run --release -p kedge-models -- --steps without-RemoveAtHead   # print a counterexample
cargo run --release -p kedge-models -- --large --threads 6            # the large sizes: under an hour on 2 threads
```

Only `roll` and `whom` share code with the product: they call its [rule for the roll call](../a-model-of-the-roll-call.md). The others check the rules, not the implementation. The [architecture](architecture-in-detail.md#words), [registry](registry-in-detail.md) and [histories](rollbacks-in-detail.md) pages define their terms.
As in the models' names, a *confirm* here is a quorum check.

## What is modelled

| Model | Contains | Invariants |
|---|---|---|
| `anchor` | Terms, forks, anchors in any order, carried blocks, reboots with old disks, clones, a read, a client's revocation | The head stays on one chain, a majority or the registry has it, released results are anchored and stored, reads are fresh, a revocation that is done holds for writes |
| `membership` | Joiners, the two majorities, promotion, removal, reboots with empty disks | A majority of registered slots stored each block; a majority of members hold all the data |
| `dropping` | Any members dropped as silent, regions, returns, a clone on an old disk; a cold start from the registry's first disk, or a recovery, that hears any nodes | A majority of members hold all the data; each block is on most of the floor, in two regions; a recovery from true disks loses nothing; no minority ends a probation |
| `opening` | A [handshake in datagrams](datagrams-in-detail.md#the-protocol), without its login, beside a forger who repeats anything from any address | No reflection; a request is charged once, and goes only to a listed process; forged hellos cause few handshakes |
| `roll` | Writes, joins, removals and a lower minimum that any members may miss; replicas that restart or go back; nodes that restart or are emptied | [The guarantee](../../docs/trust-model.md#the-guarantee), for rolled-back replicas |
| `witnesses` | Three witnesses and a replacement, claims that reach each separately, clones, disks that go back, plain recoveries, held orders to accept a loss, a change of admins | Nothing is served without an acknowledged write unless its loss was shown, given-up writes return only by name, former admins never rule again, a power cut needs no admin |
| `genesis` | Rival claims, replaced claims, late views, wiping, the join window | One secret is served, the first members hold it, losers keep no other, joiners don't cost the majority |
| `restore` | The registry's log, or every folder, restored from before the genesis; wiped nodes; `recover` | A client gets one secret's keys; no second genesis while a folder remembers; no node or recovery gives up the first secret |
| `whom` | Joins, removals and their cancelling, minimums, revocations, excuses, witnesses' orders, uncommitted orders; cold starts, `--dead`, gaps and recoveries from any state that the registry has had | No roll call ends without a silent member that has a write |
| `rotation` | Orders, sequencers that mint, crashes, a broken node, an unnoticed rollback, a recovery to any earlier view | A number stands for one seed; a seed in use is kept; a node that was revoked first does not know it |
| `foundings` | Three nodes and a registry, each with any disk that it has ever had; recoveries by anyone who was ever an admin; writes, `admin set`s, revocations, and the disk keys that those make | Nothing is served beside a node that remembers more; no recovery chooses between histories; nodes and admins that were given up neither win nor stop anything; revocations stay; one whole disk is always enough |
| `registry` | Raft with joint configurations, restart as a learner, cold starts, a minority rolled back or cloned | No commit is lost; a minority of hosts can't begin a cold start |
| `shrunk` | Three voters of five slots or one of three, guests, promotion, a cold start, a minority rolled back or cloned | A cold start keeps every commit, and the old group then confirms nothing; any two quorums share a process |
| `shifts` | The `registry` model, while slots go off duty and return | No commit is lost, and no confirm is stale |
| `duty` | One log, with commits and cold starts as single steps; any slots off duty, old disks and clones, replaced replicas, `recover --dead` | A cold start keeps every commit, and the old group then confirms nothing |
| `gaps` | Groups that run on unheard, while any number of slots goes back; `recover --dead` | A group that another has overtaken goes on only on a new branch, and only if a replica was declared dead |
| `confirm` | The `registry` model and a one-round-trip confirm | An accepted head has every commit made before the round |
| `stand` | The `registry` model and a check without the leader, in which each voter bounds what its log could lead to | A quorum's bound covers every commit made before the round |
| `early` | Three voters and a learner that count acks for themselves, a change of leader, a confirm | No applied entry is contradicted; a confirm has all that any replica had applied |

## States explored

All cases, those without a rule too, give their expected result on this release. Every run is complete, but for those named `random`. Counts are the distinct states that the commands above print, and don't depend on the machine.
The test suite runs the cases that are not marked large.

| Case | Size | States |
|---|---|---:|
| `anchor/writes` | 3 nodes, 2 terms, 3 blocks, 1 reboot | 2,148,583 |
| `anchor/reads` | 3 nodes, 2 terms, 2 blocks, a read | 19,183 |
| `anchor/carries` | 3 nodes, 2 terms, 3 blocks, which the registry may carry | 67,528 |
| `anchor/revocation` | The same with one revocation, which any sequencer may learn late | 1,225,002 |
| `anchor/carries-and-reboots` (large) | `anchor/carries` with 1 reboot | 6,102,503 |
| `anchor/three-terms` (large) | 3 nodes, 3 terms, 4 blocks | 12,518,244 |
| `anchor/writes-and-reads` (large) | 3 nodes, 2 terms, 3 blocks, 1 reboot, a read | 39,099,335 |
| `membership/three-and-one` | 3 members, 1 joiner, 2 new blocks, 1 rollback, 1 removal | 138,968 |
| `membership/one-and-two` | The same with 1 member and 2 joiners | 40,174 |
| `membership/three-and-two` (large) | The same with 3 members and 2 joiners | 3,373,578 |
| `dropping/one-region` | 4 nodes, a floor of 2, 3 blocks, 1 clone, 1 return | 124,969 |
| `dropping/three-regions` | The same with a floor of 3 | 22,119 |
| `dropping/six-nodes` (large) | 6 nodes in 3 regions, a floor of 3, 2 blocks | 1,908,661 |
| `roll/three-nodes` | 3 nodes, 3 events, 2 cold starts | 177,092 |
| `roll/one-joiner` | 3 members, 1 joiner, 3 events, 1 cold start | 394,599 |
| `roll/five-nodes` | 5 nodes, 2 events, 1 cold start | 1,189,580 |
| `roll/three-events` (large) | The same with 3 events | 13,503,420 |
| `roll/two-cold-starts` (large) | 5 nodes, 2 events, 2 cold starts | 4,200,737 |
| `whom/once-alone` | 3 nodes with a minimum of 1, 3 orders, 2 blocks, 1 start | 24,543 |
| `whom/shrinking` | 3 nodes, 2 orders, 4 blocks, 2 starts | 147,202 |
| `whom/growing` | 3 members, 2 joiners, 1 order, 4 blocks, 1 start | 103,858 |
| `whom/cancels` | 3 nodes, 2 orders, 2 blocks, 1 start | 5,375 |
| `whom/recoveries` | 3 nodes, 4 orders, 3 blocks | 33,327 |
| `whom/excused` | 3 nodes, 2 orders, 2 blocks, 1 start | 4,663 |
| `whom/rivals` | 5 nodes in 2 regions, 2 orders, 2 blocks, 2 starts | 3,795 |
| `whom/lifted` | The same with excuses and witnesses: 3 orders, 2 blocks, 1 start | 172,986 |
| `whom/every-change` (large) | 3 members, 1 joiner, 2 orders, 3 blocks, 1 start | 802,340 |
| `whom/five` (large) | 3 members, 2 joiners, 2 orders, 4 blocks, 1 start | 4,037,272 |
| `whom/minimum-of-four` (large) | 4 members, 1 joiner, 2 orders, 2 blocks, 1 start | 274,189 |
| `whom/two-regions` (large) | 5 nodes, any removals: 2 orders, 2 blocks, 2 starts | 903,848 |
| `whom/three-regions` (large) | 5 nodes, 1 order, 3 blocks, 2 starts | 207,206 |
| `whom/one-region-first` (large) | 2 members, 3 joiners, 1 order, 5 blocks, 1 start | 858,185 |
| `whom/lifted-twice` (large) | As `lifted`, with 2 starts | 793,939 |
| `witnesses/clones` | 2 writes, 1 cold start, cloned replicas | 39,854 |
| `witnesses/recovery` | 2 writes, 1 cold start, 1 recovery | 32,927 |
| `witnesses/two-starts` | 1 write, 2 cold starts, 1 recovery | 186,193 |
| `witnesses/replacement` | 1 write, 1 cold start, 1 recovery, a witness replaced | 600,263 |
| `witnesses/heirs` | The same with a change of admins instead | 59,877 |
| `witnesses/two-recoveries` (large) | 1 write, 2 cold starts, 2 recoveries | 240,053 |
| `witnesses/clones-and-losses` (large) | 2 writes, 2 cold starts, 1 recovery, cloned replicas | 6,462,826 |
| `early/two-leaders` | 2 terms, 1 write, a confirm | 868,504 |
| `early/two-writes` (large) | The same with 2 writes | 28,200,286 |
| `genesis/rivals` | 3 nodes, 2 secrets, 2 claims, 1 reboot | 11,938 |
| `genesis/crowd` | 5 nodes, 1 secret, 1 claim, 1 reboot | 10,138 |
| `genesis/four-nodes` (large) | 4 nodes, 2 secrets, 3 claims, 1 reboot | 1,307,735 |
| `shrunk/one-boot` | 5 slots, 1 boot, 1 command, 1 cold start | 586,084 |
| `shrunk/two-boots` (large) | The same with 2 boots | 15,059,559 |
| `shrunk/one-of-three` | 3 slots, 1 voter, 3 boots, 1 cold start that is called off | 2,262,888 |
| `duty/five` | 5 slots, 2 entries, 2 boots, 1 cold start | 360,242 |
| `duty/five-three-entries`, `five-three-boots` (large) | The same with 3 of those | 9,870,883 and 2,055,787 |
| `duty/five-replaced`, `five-three-replaced` (large) | 2 or 3 boots, which may be replacements | 1,230,877 and 11,685,988 |
| `duty/five-admins`, `five-admins-two-boots` (large) | 2 cold starts with `--dead`, and 1 or 2 boots | 564,229 and 9,645,398 |
| `duty/three-small` | 3 slots, 2 entries, 2 boots or replacements, 2 cold starts with `--dead` | 79,637 |
| `duty/three`, `three-replaced` (large) | 3 boots; 4 entries, or 3 with replacements | 4,494,795 and 3,337,604 |
| `duty/none-four-of-five`, `none-four-of-six` | Other designs, with larger quorums and every slot on duty | 3,764 and 10,069 |
| `gaps/five`, `five-admins` | 5 slots, 3 commits or cold starts | 3,887 and 5,505 |
| `gaps/five-longer`, `five-admins-longer` (large) | The same with 4 | 267,442 and 442,116 |
| `gaps/three`, `three-admins` | 3 slots, 5 of those | 53,337 and 99,557 |
| `rotation/three-nodes` | 3 nodes, 2 orders, 3 seeds, 1 rollback, 1 recovery | 236,111 |
| `foundings/two-rounds` | 2 rounds, each a cold start or a recovery from any disks, and one change | 7,231 |
| `foundings/three-rounds` (large) | 3 rounds | 11,974,052 |
| `foundings/random` | 20,000 runs of 7 rounds | 160,000 |
| `foundings/random-million` (large) | 1,000,000 such runs | 8,000,000 |
| `opening/four-hellos` | 3 addresses, 3 ids, 3 places, 4 hellos, any number of finishes and restarts | 377,736 |
| `opening/six-hellos` (large) | The same with 6 hellos | 17,113,948 |
| `restore/two-nodes` | 2 nodes, 3 secrets, any number of restores and recoveries | 583 |

The registry has 3 slots unless the name says otherwise. A boot is a restart, a rollback, a clone or a rolled-back
clone. A star means that a cold start may begin at any time, whatever a probe would say. The duty changes once in `shifts`, or twice with `and-back`.

| Case | Boots | Elections | Swaps | Writes | Cold starts | States |
|---|---|---|---|---|---|---:|
| `registry/swap` | 1 | 1 | 1 | | | 46,589 |
| `registry/cold-start` | 2 | 1 | | | 1 | 152,324 |
| `registry/two-cold-starts` | | 2 | | | 2* | 73,784 |
| `registry/old-group-heals` (large) | 2 | | 1 | 1 | 1* | 3,990,110 |
| `registry/swap-two-elections` (large) | 1 | 2 | 1 | 1 | | 8,190,692 |
| `registry/cold-start-three-boots` (large) | 3 | 1 | | | 1 | 3,060,532 |
| `registry/two-cold-starts-one-boot` (large) | 1 | 2 | | | 2* | 9,795,482 |
| `registry/five-slots` (large) | 1 | 1 | | | 1* | 2,719,911 |
| `registry/swap-and-cold-start` (large) | 2 | 1 | 1 | | 1* | 30,605,596 |
| `registry/overlapping-cold-starts` (large) | 2 | 1 | | | 2* | 22,603,739 |
| `shifts/election` | 1 | 1 | | | 1* | 609,151 |
| `shifts/and-back` | 1 | | | 1 | 1* | 492,115 |
| `shifts/confirm` (large) | 1 | 1 | | | 1* | 1,576,969 |
| `shifts/and-back-election` (large) | 1 | 1 | | | 1* | 3,452,339 |
| `shifts/two-boots` (large) | 2 | 1 | | | 1* | 14,613,530 |
| `shifts/and-back-two-boots` (large) | 2 | | | 1 | 1* | 12,946,007 |
| `shifts/two-elections` (large) | 1 | 2 | | | 1* | 8,251,134 |
| `shifts/two-cold-starts` (large) | 1 | 1 | | | 2* | 14,701,702 |
| `shifts/swap` (large) | 1 | | 1 | | 1* | 154,861 |
| `shifts/five-slots` (large) | | 1 | | | 1* | 3,760,261 |
| `confirm/swap` | 1 | 1 | 1 | 1 | | 2,727,402 |
| `confirm/cold-start` | 1 | 1 | | 1 | 1* | 925,571 |
| `confirm/swap-two-elections` (large) | 1 | 2 | 1 | | | 15,717,158 |
| `confirm/swap-and-cold-start` (large) | 1 | 1 | 1 | | 1* | 3,532,595 |
| `confirm/two-swaps` (large) | 2 | 1 | 2 | 1 | | 214,174,190 |
| `stand/one-swap` | 1 | | 1 | 1 | | 47,838 |
| `stand/swap` (large) | 1 | 1 | 1 | 1 | | 4,021,457 |
| `stand/cold-start` (large) | 1 | 1 | | 1 | 1* | 1,726,294 |
| `stand/shift` (large) | 1 | 1 | | | 1* | 2,687,980 |
| `stand/two-swaps` (large) | 2 | | 2 | 1 | | 42,035,774 |
| `stand/five-slots` (large) | | 1 | | | 1* | 18,129,896 |

## What each rule prevents

Run `kedge-models --steps without-RULE` to see the steps, which are the fewest at that case's size, but for most rules on slots and their duty, whose
search is depth first.

| Rule | Says | Without it | Steps |
|---|---|---|---:|
| `NoMemorySnapshots` | A host can't rewind a running process | A sequencer forks its own term | 12 |
| `KeepUntilExcluded` | Drop a block only when an anchored head excludes it | A rival block erases the head | 7 |
| `CurrentSequencer` | Anchor only for the current term's sequencer incarnation | The head jumps to a fork | 12 |
| `RaiseHeight` | An anchor raises the height | Reordered anchors move the head back | 9 |
| `GrantWithHead` | A term starts from the head at its grant | The head jumps to a fork | 12 |
| `CurrentIncarnation` | Count only acks of current incarnations | A minority stores the head | 5 |
| `ReleaseByHash` | Release results by hash, not by height | A forked write is acknowledged | 6 |
| `RoundAfterRequest` | A confirm round starts after the request | Stale read | 6 |
| `WaitForHead` | A read waits for the confirmed head | Stale read | 6 |
| `CarryNextBlock` | The registry carries only a child of the head | Nobody has a block below the head | 6 |
| `StoredInTerm` | A stored height vouches for no block of a later term | A write is acknowledged before a majority has it | 6 |
| `DoneOnceJudged` | A client's revocation is done only once a block that it judged is anchored. Checking each head's floor is not enough. | A later block anchors the revoked client's write | 10 |
| `BlocksOwnFloor` | An anchor names its block's floor, not its sequencer's epoch | A block in flight is anchored too late | 9 |
| `TermBeginsInformed` | A term begins only with the view of its time | The new sequencer takes the client's writes | 5 |
| `RegisteredMajority` | A majority of registered slots ack | A minority stored a block | 4 |
| `MemberMajority` | A majority of members ack | Only joiners hold the head | 6 |
| `MemberAckCoversAll` | A member's ack covers all earlier data | An empty member counts as a copy | 4 |
| `PromoteAtHead` | Promote on an ack for the current head | Half the members lack the head | 9 |
| `RemoveAtHead` | Remove on acks for the current head | No member holds the head | 5 |
| `DropInAnAnchor` | A drop ends only in an anchor of the rest | Half the members lack the head | 4 |
| `KeepTheFloor` | Drops stop at the floor | A block is on too few disks | 5 |
| `KeepThreeRegions` | A third region keeps its last member | A block is in one region | 6 |
| `ClonesVoidAcks` | A new boot voids its platform's ack | Half the members lack the head | 5 |
| `ReturnAsJoiner` | A dropped node returns as a joiner | The same | 5 |
| `NoDropOnProbation` | A registry that has started cold drops nobody | A minority serves from old disks | 6 |
| `UnheardAreTooFew` | A recovery waits while the unheard could have gone on alone | It loses a write | 4 |
| `UnheardJoinersCount` | Joiners count among those | The same | 11 |
| `PromoteOnlyKnownJoiners` | Only a block made after a joiner's admission promotes it | The same | 11 |
| `NodesObject` | A node that knows more than the registry does not answer the roll call | A write that a member has is lost | 5 |
| `CallTheRoll` | A cold start waits for every member, and not only for most | The same | 5 |
| `OnlyUnbrokenHaveRunOn` | Only processes that have run on let it skip the rest | The same | 5 |
| `OthersAreTooFew` | The rest must be no majority of the minimum | The same | 5 |
| `AwaitStoredWrites` | It waits for the stored writes of each that has answered | The same | 4 |
| `KeepTheMinimumsMajority` | No removal leaves a smaller majority than the minimum's | The same | 5 |
| `LowerMinimumIsStored` | A lower minimum counts once a majority knows of it | The same | 6 |
| `NotesOutlastVolumes` | A node whose note has more than its folder gives no answer | The same | 5 |
| `EndsAreUnsure` | A term's end that was only logged voids no stored write | The same | 4 |
| `MinutesOutlastLeaders` | What a node has shown counts for the next leader too | The same | 7 |
| `ExcusesLapse` | A start ends each removal's accepted loss | The same | 4 |
| `DoubtEndsThePast` | A start for which no running members vouch ends the short cuts | The same | 7 |
| `RivalsNeedTwoRegions` | A group that has declared replicas dead begins with members of two regions | The same | 4 |
| `DeadEndsThePast` | And has no short cuts | The same | 6 |
| `NoTwins` | The guarantee excludes a key node that is booted twice | The same | 4 |
| `OnlyMembersOfThatMoment` | It excludes nodes that joined later | A write that such a node has is lost | 6 |
| `AnswerOnceWitnessed` | A write is answered only once the witnesses have it | A rollback loses it unnoticed | 14 |
| `TwoOfThree` | Two witnesses must answer | The same | 14 |
| `ClaimsShutOut` | A witness takes no note under an earlier claim | The same, for a clone's write | 15 |
| `CompareRanks` | A witness that is ahead admits no group | The same | 17 |
| `RankStandsStill` | A group's rank rises only once it is admitted | The same, at the second restart | 16 |
| `ServeOnceConfirmed` | It serves only once the witnesses have a note of it | The same | 17 |
| `EmptiedWitnessIsAnother` | A witness without its disk has another id | The same | 19 |
| `TellTheFormer` | A change needs two of the former witnesses too | The same | 16 |
| `PlainRecoveryHasTheNote` | A plain recovery must find what the note names | A loss that nobody was shown | 16 |
| `LossNamesTheNote` | The admins sign for one note | The same | 15 |
| `FollowTheNote` | A recovery asks the witnesses that the note names | The same | 20 |
| `UndoingNeedsAName` | Disks from before an accepted loss need `--keep` | A given-up write returns | 30 |
| `NotedAdminsSign` | The note's admins must sign a recovery | Former admins rule again | 18 |
| `TellOnceDurable` | A write is told only once the leader's disk has it | A power cut needs an admin | 9 |
| `ServeOnlyAnchored` | Nobody serves before the anchor | Two secrets are served | 10 |
| `AnchorIsFinal` | An anchored claim is never replaced | Members lack the secret | 9 |
| `ReportNamesClaim` | A holding report names its claim | Members lack the secret | 9 |
| `ReportNamesIncarnation` | A reboot voids a holding report | Members lack the secret | 7 |
| `OnlyNewerClaims` | Wipe a secret only for a newer claim | A late view wipes the winner | 11 |
| `CheckHash` | Check a secret's hash before keeping it | A node keeps a losing secret | 11 |
| `LosersWipe` | Losers wipe their secret | A node keeps a losing secret | 8 |
| `Window` | Register joiners through a window | Joiners cost the majority | 10 |
| `EvictJoiners` | Such joiners go back to waiting | The same, after a joiner's reboot | 10 |
| `FolderRemembers` | A replica's folder remembers the genesis, apart from its log | A second genesis | 11 |
| `CertificateNamesSecret` | A client's certificate names the secret | A client gets two secrets' keys | 16 |
| `NodeKeepsItsView` | A node follows no registry that names another secret | It gives up the first secret | 16 |
| `RecoverNeverChooses` | A recovery does not choose between secrets | It keeps the second | 14 |
| `IdentityPerProcess` | A Raft identity lasts one process | Lost commit | 7 |
| `NeverLowerRank` | A stored log never falls in rank | Lost commit | 14 |
| `Probe` | Probe before a cold start | A healthy group is broken up | 4 |
| `EverySlotAnswers` | A cold start hears every slot | Lost commit | 11 |
| `LeaveForGood` | Answering leaves the old group | Lost commit | 13 |
| `ConfirmPromises` | Every answering process confirms its promise | Lost commit | 17 |
| `CommitOnMostSlots` | Two voters need a third slot's disk | Lost commit | 19 |
| `ConfirmOnMostSlots` | They need a third slot's answer | Stale head | 18 |
| `OnlyUnpledgedLearners` | That slot has promised no later group | Stale head | 15 |
| `OnlyVotersRelease` | A promise is erased only once its process votes again | Stale head | 9 |
| `NodesDoNotVouch` | Key nodes can't answer for silent slots | Stale head | 5 |
| `DemotedHaveNoSay` | Two demoted slots and one voter are no quorum | Two quorums at once | 4 |
| `RestartedHaveNoSay` | A restarted process does not vote for its slot at once | The same | 4 |
| `OldDutyBinds`, `NewDutyBinds` | A commit needs most slots of the committed duty, and of each later one | Lost commit | 16, 14 |
| `OffDutyOnlyIfCommitted`, `PendingDutyAnswers` | A cold start hears the slots of each | Lost commit | 12, 17 |
| `DutyOutlivesTheGroup` | A new group inherits the duty | Lost commit | 20 |
| `ConfirmOnDuty`, `OffDutyConfirmNothing` | A confirm counts only slots on duty | Stale head | 18, 3 |
| `OffDutyStoreNothing`, `OldDutyStores`, `OnlyUnpledgedStore` | So does a commit, and only processes that have promised no later group | Lost commit | 4 or more |
| `AllOnDutyAnswer`, `BestLogNamesTheDuty` | Every slot answers that the best log has on duty | Lost commit, stale head | 4 |
| `TheLivingStoreTheExcuse` | The living slots on duty store the entry that does without a dead one | Lost commit | 5 |
| `DeadCountAsRolledBack` | The guarantee counts a slot that was declared dead | Lost commit | 5 |
| `GapsBeginABranch` | A commit that needs a newcomer begins a branch | An overtaken group serves | 3 |
| `SurvivorsVouch`, `SurvivorsMeetEveryCommit`, `SurvivorsNameTheDuty` | A cold start does without a slot only if, by their own log, each commit needs a process that has run on | Two groups with no admin's act, or survivors that have missed a commit | 4, 3, 4 |
| `OwnTermCommit` | A leader confirms only after a commit in its term | Stale head | 9 |
| `BothHalves` | A confirm needs both halves of a joint configuration | Stale head | 11 |
| `CountIdentities` | Count answers by Raft identity, not by slot | Stale head | 8 |
| `LeftStaySilent` | A process that left its group answers no confirm | Stale head | 16 |
| `SameGroup` | Answers match the leader's group and term | Stale head | 15 |
| `BoundWhatWaits`, `SameVoters` | A stand counts its unapplied entries, and only with stands that name the same voters | Stale view | 6, 16 |
| `StandOnDuty`, `StandOnMostSlots` | Its quorum is a majority of all slots, all on duty | The same | 18 |
| `AwaitOffered` | A confirm waits for the fate of what the leader has offered | Stale head | 8 |
| `OnlyOffered` | A follower applies early only what was offered | Stale head | 7 |
| `AcksOfTerm` | It counts only acks of the offer's term | An applied entry is replaced | 8 |
| `EntryOfTerm` | Its own entry is from that term | Replicas apply different entries | 6 |
| `MintOnce` | A sequencer mints no second seed for an order | A seed in use is lost | 7 |
| `NumbersOfThisEra` | Each era has numbers of its own | One number, two keys | 9 |
| `ReportOnlyStored` | A seed is anchored only once a majority has stored it | A seed in use is lost | 7 |
| `ServeOnlyAnchored` | A node derives only from the anchored seed | One number, two keys | 6 |
| `NameHasTheOrder` | A seed's record names its order | A revoked node knows the seed | 7 |
| `WithinCredit` | A welcome is no longer than the hellos that came | Reflection | 2 |
| `PlaceHasAddress` | Hellos count for their own address alone | The same | 3 |
| `FewUnproven` | Few openings from unproven addresses are unfinished | Forged hellos cause any number of handshakes | 2 |
| `TokenNamesAddress` | A token proves one address | The same | 3 |
| `FinishNeedsToken` | A finish counts only with the token | The same | 4 |
| `FailuresKeepPlaces` | A hello that fails keeps its place | The same | 3 |
| `LeaveAsManyFree` | An address leaves as many places free as it holds | One address shuts out the rest | 5 |
| `FreshHandshakes` | No two welcomes are of one handshake | A request is charged twice | 7 |
| `FinishOnce` | A finish ends its opening | The same | 5 |
| `RequestsInTheFinish` | No request goes in a hello | The same | 3 |
| `OnlyListed` | Requests go only to a process that the lease lists | A revoked node reads one | 4 |

The counterexamples of `foundings` come from random runs, and have at most 7 rounds. A *founding* is a recovery with `--accept-loss`, and a *stranger* is a node that one gave up.

| Rule | Says | Without it |
|---|---|---|
| `OnlyLossesFound` | A plain recovery gives no node up | Stale read beside a node that remembers more |
| `FoundingsAreOrdered` | A clock or a profile puts each founding above all earlier ones | A node that was given up stops the cluster |
| `UnheardNodesAreStrangers` | A node that a founding did not hear has no say | The same |
| `HeardNodesAreListed` | A node that it heard keeps its say | Stale read beside a node that remembers more |
| `OnlyLaterFoundingsGiveUp` | A founding gives up only disks of earlier ones | The same |
| `StrangersKeepTheirDisks` | A stranger does not rejoin by itself | It sets aside writes that no admin gave up |
| `FollowOnlyOwnAdmins` | A node whose admins were given up is a stranger | Former admins make it set its state aside |
| `StrangersHaveNoSay` | A recovery does not count strangers | What was given up comes back |
| `HighestFoundingJudges` | Only the highest founding shown says who is one | A running node's writes are dropped unasked |
| `ConflictsWait` | Conflicting histories wait for `--keep` | The same |
| `RegistryCounts` | The registry's own state counts like a node's | A plain recovery drops a write or an order |
| `AdminSetNamesFounding` | An `admin set` ends with its founding | Admins that were given up recover |
| `HeirsMaySign`, `HeirsTakeOffice` | Admins whom the disks have forgotten can recover, and then rule | A whole disk is of no use to them |
| `EveryStatesAdminsSign` | The signers are admins or heirs in every state that counts | Former admins recover |
| `KeepEveryRevocation` | A recovery keeps the revocations of every such state | A revocation is lost |
| `StrangersRevokeNothing` | It takes none from a stranger | A revocation that was given up comes back |
| `HeirsOutweighRevocations` | Nor from a view whose admins have heirs in another | Former admins revoke the node that disagrees, and win |
| `RevokedNodesNameAdmins` | A revoked node's signed view still says who the admins are | Former admins recover |
| `RevokedHaveNoSay` | Its data does not count | A recovery goes on from it |
| `RevokedMakeNoStrangers` | Nor does its founding | A recovery overlooks a running node, which then stops the cluster |
| `NoteKeysFirst` | A node notes new keys before it stores data under them | No recovery opens its disk |
| `GuardsNeedTheirAdmins` | A recovery hands out an `admin set`'s keys only to those admins or their heirs | Former admins get them |

`foundings/limit-A`, `limit-B` and `dropping/limit` hold the whole design to what [it does not keep](../../docs/trust-model.md#a-rollback-that-no-server-remembers), and must fail too.

## Limits

- The models check safety only, and only at these sizes.
- `foundings` makes a recovery one step, and has no unanchored blocks, held orders or restorations. [The simulator](simulator.md#rounds-of-rollbacks) has those.
- `opening` takes TLS as sound, makes each flight one message, and has no login.
- `roll` makes a cold start one step, and has no recovery, revocation or cancelled removal. `whom` has those, and [its own limits](../a-model-of-the-roll-call.md#not-modelled).
- `witnesses` has one log for all replicas, and so no terms. Its key nodes show a recovery one state. No case has both a replacement and a change of admins.
- `dropping` saves a node's view with each block. A real node saves it a moment later, so a crash can hide the newest joiner from a recovery.
- But for `rotation`, `foundings`, `dropping` and `witnesses`, they leave out leases, nodes' revocation, regions, checkpoints, `recover`, and an admin answering for a dead slot.
- The key-node models treat the registry as one atomic object. The `registry` and `confirm` models justify that.
- An election, a probe and the copying of a log are each one step. A rolled-back disk is the first one or an empty one,
  never one in between.
- `genesis` evicts joiners at the moment that they cost the majority, so it says nothing of how long that takes.
