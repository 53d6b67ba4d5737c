# Evidence carries the registry's signature

## The problem
A registry that went back decides by its old state who may object. Two kinds of node had a say only with their file `view`: one that was revoked and later restored, and one that only former admins had certified. Their memory of the writes was in another file, the mark, so a host could delete the one and leave the other. The second kind was not heard at all after an accepted loss.
Views are signed by the first root, which every former replica has. So such a replica and a revoked node could forge a view, and stop the cluster after each cold start. Scripts showed all of these, as known issues.

## The rule
At format 7 each admission has a *proof*: the node, its release and the view's epoch, signed by every root that the replica has. The node keeps it in the same sealed record as its mark.

- A proof of an epoch that this history lacks is an objection, whoever brings it.
- A proof that names its bringer gives an unrevoked node its own word, whoever certified it.
- Each branch notes the newest root at its start. A signature counts if its root is no older than that of some start since the last founding, that one included.

The registry no longer asks whether a view undid a revocation, or who its admins were. Whoever could sign the view could forge those too, so they kept out only true witnesses. A view still counts, as a proof by the first root, since a history that never had format 7 left nothing else.

## What to sign
| Option | Verdict |
|---|---|
| The view's seal | The prototype. Only the first root signs it, and it names no node, so it can't vouch for blocks that were lost within one epoch. It also changed the mark's layout at format 6, and a boot under old disks overwrote it with nothing |
| The seal, by every root | One signature for each root and epoch, in every confirm that brings a view. It still names no node |
| Each node's seat, in each epoch | 200 nodes, 3 roots and 140 joins make 84,000 signatures, by arithmetic |
| **The admission** | Chosen. It already has a certificate from each root, and comes at each boot, each hour and with each new root. A restored node needs one. A node now also asks after each cold start or recovery, which covers one that was restored during a recovery |

## Which root
My first plan was to check against the newest root. That silences the very node that was to be heard: the registry goes back, the admins are replaced on the new branch, and that makes a root which the lost history never had. The simulator would not have shown it, since it makes no roots. So the root is that of the start at which a history could have been lost.

A proof has up to 48 signatures, to fit the 4,096 bytes of a place in the mark.

## What no design avoids
A history that was lost at a start had only the roots of that time for certain. Whoever has left with such a root can sign the same bytes. So the registry must stop for both or for neither, and it stops. One founding ends that for good, where it used to last until the next cold start.
Conversely, a history that parted before a root was made, and that this registry never was on, has no signature that counts if every start came later. Its nodes are heard only if the present admins stand behind them.

## Cost
A few signatures for each admission, one more admission for each node and cold start, and about 200 bytes in the mark, with 65 for each later root. A plain recovery now waits for any revoked node that shows a lost history, and not only for one that shows its restoration.

## Tests
`proofs.rs` in the registry's rules, the simulator's `…is_heard_by_its_mark` scripts, `a_restored_node_without_its_view_stops…` on real processes, and `a_note_without_a_proof_has_the_layout_of_release_0_6_0`.
`a_restoration_does_not_count_after_a_later_revocation_or_other_admins` expected the old rule. Its views are true ones of a lost history, so it now expects the stop.

## What a second model found
The argument about a former replica assumes a root that each replica holds whole. One replica could not forge a proof that most replicas of that time had signed, each with its own key. So it is a known issue, and no limit.

## Why a majority does not sign yet
I worked that design through on paper, and did not build it. Each form that is small leaves true evidence unheard, which risks a lost write to spare one needless stop. Nobody else has checked this.

| Obstacle | What it takes |
|---|---|
| A node that has lost its mark shows its view, which only the first root signs. `known_issue_a_former_replica_forges_a_view` stops the cluster with no proof at all | Each view, and so each epoch, needs the replicas' signatures too. Refusing views from format 7 on would silence that node |
| The lost history may have replaced replicas, so its signers can be unknown to the registry that went back. After two replacements of three, no majority of the old ones signs | A chain of handovers in the proof, each signed by a majority of the replicas before. It grows without bound, and the mark has 4,096 bytes. The admins' certificates would not do: every former replica has one |
| One replica admits a node. If the node collects the other signatures afterwards, its host can hold them back while it stores writes | The replicas must exchange signatures before any admits, and so wait for each other's platforms. Today a replica signs only with roots |
| Those who replace all replicas, as in taking a cluster into custody, leave a majority of former ones | Nothing. For them it stays a limit |

A cheaper rule fails as well: to take a proof only from a signer that still has its slot here. The replica that admitted a true witness may be the very one that this history has replaced.

The form that I would try next has replicas sign each epoch's mark once, as they apply it, and pass the signatures along with their rounds. A view or a proof would then carry two of three. That settles the first and third rows. For the second, it could fall back on today's rule whenever the proof shows that a majority of the known replicas signed a replacement. That needs only the chain's first link, and no former replica can make it alone.
