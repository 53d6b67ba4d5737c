# The journal

One file for each design decision: the problem, the options with their numbers, and the wrong guesses. Within a subject, later files build on or replace earlier ones.

## Foundations
- [Anchor the data in the registry](anchor-the-data-in-the-registry.md)
- [What similar systems teach](what-similar-systems-teach.md)
- [The first working version](first-working.md)
- [Changing a format](changing-a-format.md)
- [Share a thread between a protocol and its links](share-a-thread-between-protocol-and-links.md)
- [The layout](the-layout.md)
- [Migrating clusters from before format 4](migrating-old-clusters.md)
- [The registry serves only formats 4 and 5](one-format-in-the-registry.md)
- [Agents and libraries from before 0.6.0](old-clients.md)
- [Serving only formats 6 and 7](serving-only-formats-6-and-7.md)
- [The library and clusters below format 6](deleting-the-clients-format-checks.md)

## The registry
- [Take Raft's core from a library, and nothing around it](raft-library.md)
- [Restart the registry from untrusted disks](restart-the-registry-from-untrusted-disks.md)
- [A region, and then a replica](a-region-and-then-a-replica.md)
- [Slots on duty: a cold start that does not wait for the dead](slots-on-duty.md)
- [Three seconds after a second region returns](three-seconds.md)
- [Losing the leader's region](losing-the-leaders-region.md)
- [When to end a term](ending-a-term.md)
- [Back from an outage](back-from-an-outage.md)
- [Links that keep breaking](links-that-keep-breaking.md)
- [Time that hosts control](time-that-hosts-control.md)
- [One genesis, even after a restore](one-genesis.md)
- [Rebuilding the registry from the key nodes](recover.md)
- [Names for the registry's histories](name-the-registrys-histories.md)
- [An order is planned once](an-order-is-planned-once.md)
- [Foundings: a recovery that guesses nothing](foundings.md)
- [Evidence carries the registry's signature](signed-evidence.md)
- [A recovery proves that it keeps every whole state, or the admins name one](keep-every-whole-state.md)
- [Dropping silent members](dropping-silent-members.md)
- [Starved servers](starved-servers.md)
- [No time-out gives up a member](no-time-out-gives-up-a-member.md)
- [Two roll calls after a cold start, and why neither was merged](two-roll-calls.md)
- [One guarantee against rollbacks](the-guarantee.md)
- [An outside witness](an-outside-witness.md)
- [An oracle with one excuse](an-oracle-with-one-excuse.md)

## Writes
- [The relay tree](relay-tree.md)
- [A shorter write](a-shorter-write.md)
- [Writes in one round trip](writes-in-one-round-trip.md)
- [One round trip from every region](a-write-from-every-region.md)
- [What limits writes](the-sequencers-thread.md)
- [A write, off the sequencer's thread](a-write-off-the-sequencers-thread.md)
- [Values from the first node](values-from-the-first-node.md)
- [A put on the record's bytes](a-put-on-the-bytes.md)
- [Writes at saturation](striping.md)
- [Two ways for a block](two-ways-for-a-block.md)
- [Too many writes](too-many-writes.md)
- [One app's flood of writes](a-flood-of-writes.md)
- [One admission for writes](one-admission-for-writes.md)
- [A write sent again to a revoked sequencer](a-write-sent-again.md)
- [A write from a lost future](a-write-from-a-lost-future.md)
- [A connected majority](a-connected-majority.md)
- [A read waits for the mark of what it read](reads-wait-for-marks.md)
- [A longer way, or a queue](a-longer-way-or-a-queue.md)

## Storage and catching up
- [The storage engine](storage-engine.md)
- [A large store: opening it, and its memory](a-large-store.md)
- [Copying the state](state-copy.md)
- [Catching up by bytes](catch-up.md)
- [The join window](join-window.md)
- [Full disks](full-disks.md)
- [When every store is damaged](pooling-damaged-stores.md)
- [Derives before the data](derives-before-the-data.md)
- [A stuck disk is emptied by hand](a-stuck-disk-is-emptied-by-hand.md)
- [One folder for each process, and a note outside it](one-folder-and-a-note.md)
- [A node's disk and its join are enums](disk-and-join-states.md)
- [A node that is behind reads through a member](borrowed-reads.md)
- [Compact later while the disk has room](compact-later.md)

## Clients and overload
- [Hedge and spread from the client](hedge-and-spread-from-the-client.md)
- [A new client's first answer](a-new-clients-first-answer.md)
- [The beacon](the-beacon.md)
- [A crowd that redials](a-crowd-that-redials.md)
- [Storms from the library](storms-from-the-library.md)
- [Ending the feedback](ending-the-feedback.md)
- [Resumed TLS, which lost](resumed-tls.md)
- [Datagrams](datagrams.md)
- [Datagrams past a node's capacity](datagrams-past-capacity.md)
- [Too many clients](too-many-clients.md)
- [A whole Harborline on one machine](a-whole-harborline.md)
- [Clients without the library, when a region is cut off](a-cut-or-an-election.md)
- [Sharing a node between apps](sharing-a-node.md)
- [Retry-After, and long jobs under a rate](a-wait-that-is-true.md)
- [A client's clock vetoes, and never decides](a-clients-clock-vetoes.md)
- [The clients tell their time with each read](clients-tell-their-time.md)
- [One table of retry scenarios for both clients](one-table-of-retries.md)
- [A recipe that stays near](a-recipe-that-stays-near.md)
- [A toll for each packet](a-toll-for-each-packet.md)
- [One way to look up names, connect and listen](one-way-to-connect.md)
- [Servers set the pace](servers-set-the-pace.md)
- [The pace, measured apart from its design](the-pace-measured-apart.md)
- [Spacing a silent crowd](spacing-a-silent-crowd.md)
- [Sounding the network](sounding-the-network.md)
- [A region goes](a-region-goes.md)
- [The servers' links come first](the-servers-links-come-first.md)
- [How clients come in](how-clients-come-in.md)
- [Opening a session in datagrams](opening-in-datagrams.md)

## A request's cost
- [The client port's threads, rounds and overload](the-client-port.md)
- [One confirm round for all client threads](one-round-for-all-threads.md)
- [The cost of a plain derive, and the library's transport](the-cost-of-a-plain-derive.md)
- [Plain derives without hyper's server](plain-derives-without-hyper.md)
- [The cost of a derive through the agent](the-cost-of-the-agent.md)
- [HTTP/2's late bodies, the agent's wake-ups, and long reads](wake-ups-and-late-bodies.md)
- [A lease for plain clients](a-lease-for-plain-clients.md)
- [Checks without the leader](checks-without-the-leader.md)
- [One caller through each interface](one-caller-through-each-interface.md)
- [One function answers a request](one-way-for-a-request.md)
- [What a fleet's request costs](a-fleets-request.md)
- [Winning back what the fixes cost](waits-for-memory.md)
- [Reads wait as bytes, and marks wait for the next block](reads-wait-as-bytes.md)
- [Many watches](many-watches.md)
- [Plain HTTP in one round trip](plain-http-in-one-round-trip.md)

## Identity and rights
- [Who a client is](who-a-client-is.md)
- [Logging in](logging-in.md)
- [Roles in the certificate, and shares as a folder](roles-and-shares.md)
- [Revoke without trusting a node's clock](revoke-without-trusting-a-clock.md)
- [Revoking clients at no cost to the others](revoking-without-a-new-term.md)
- [One admin cuts off, and the threshold destroys](one-admin-cuts-off.md)
- [One path for every admin change](one-path-for-admin-changes.md)
- [Reads wait for the audit trail's anchor](reads-wait-for-the-trails-anchor.md)

## Keys and secrets
- [Making the threshold guard the keys, and not only the rules](custody.md)
- [Replacing the registry's root](replacing-the-root.md)
- [Backups that only m of n can open](backups.md)
- [Rotating the master secret](rotation.md)
- [Named keys](named-keys.md)
- [Leased decrypts](leased-decrypts.md)
- [Derives without leases](derives-without-leases.md)
- [Small jobs stay small](small-jobs-stay-small.md)
- [Safe deletes](safe-deletes.md)
- [Rotating on a period](rotating-on-a-period.md)
- [Policy as a file](policy-as-a-file.md)
- [Work that grows with the policy](work-that-grows-with-the-policy.md)
- [A history for each secret](a-history-for-each-secret.md)
- [Writers, ten versions, and a rollback](history-for-everyone.md)
- [An audit trail that its host can neither read nor cut](audit-trail.md)
- [A destroyed value's kind is stored in its record](a-stored-kind.md)
- [A failover reuses no number](numbers-across-failovers.md)
- [Numbers leap by chance, when they are first used](numbers-leap-by-chance.md)
- [AWS's protocols in the agent](aws-protocols.md)
- [Keys from elsewhere](imported-keys.md)
- [Signing a digest](signing-a-digest.md)
- [RSA and P-384](rsa.md)
- [Vault's mounts, KV version 1, and imports with history](vault-mounts.md)
- [One address for Vault's clients](one-address-for-vaults-clients.md)
- [What a platform still lacks](what-a-platform-still-lacks.md)
- [Kubernetes' KMS provider](kubernetes-kms.md)

## Using and running it
- [Trying it as a new user](trying-it-as-a-new-user.md)
- [Files that are not what they seem](files-that-are-not-what-they-seem.md)
- [A name means one secret, and a test that finds where features meet](a-name-means-one-secret.md)
- [Names that set variables](names-that-set-variables.md)
- [Ports for a development cluster](ports-for-a-development-cluster.md)
- [A verdict that follows what clients see](what-clients-see.md)
- [Switches that stay off, and defaults that stay](switches-that-stay-off.md)
- [The manual's words](the-manuals-words.md)
- [Rendering one change](rendering-one-change.md)
- [Several secrets in one write](several-secrets-in-one-write.md)
- [Request ids, slow requests and usage](request-ids-and-slow-requests.md)

## Testing
- [Hostile hosts around an unmodified binary](hostile-hosts.md)
- [Fault tests on real processes](fault-tests-on-real-processes.md)
- [What the simulator found](what-the-simulator-found.md)
- [Rounds of rollbacks in the simulator](rounds-of-rollbacks.md)
- [The long runs before 0.4.0](long-runs-before-0.4.0.md)
- [Long runs before 0.5.0](long-runs-before-0.5.0.md)
- [Long runs before 0.7.0](long-runs-before-0.7.0.md)
- [What the models found](what-the-models-found.md)
- [Which checks can fail](which-checks-can-fail.md)
- [An independent check](an-independent-check.md)
- [Read the code against what it relies on](reading-against-the-sources.md)
- [A model of foundings, with disk keys and revocations](a-model-of-foundings.md)
- [An oracle for foundings](an-oracle-for-foundings.md)
- [Record what a release stores and sends](record-what-a-release-stores.md)
- [Freezing 0.6.0, with a recorder that stays](freezing-0.6.0.md)
- [CI in half the time](ci-in-half-the-time.md)
- [Testing 0.7.0: proofs, kept nodes and leaping clocks](testing-0.7.0-rollbacks.md)
- [A model of a secret, and what it found](secret-lives.md)
- [Keys' lives, and transit beside Vault](key-lives.md)
- [The leads on clients, caches, watches and folders](leads-on-clients.md)
- [Leads on outages: what became of each](leads-on-outages.md)
- [Leads on secrets, keys and backups](leads-on-secrets-and-keys.md)
- [Checks and promises that changed since 0.5.0](checks-changed-since-0.5.0.md)
- [Mending 0.5.0: what the fixes broke, what they cost, and what is open](mending-0.5.0.md)
- [Mending 0.6.0: the cases, the testers and the changed checks](mending-0.6.0.md)
- [Toward 0.7.0: what is open, what waits in the history, and what to take first](toward-0.7.0.md)
- [Progress while faults last](progress-while-faults-last.md)
- [Checking what clients are told](true-answers.md)
- [Rights' lives](rights-lives.md)
- [Leads on recovery, upgrades, disks, rights and audit](leads-on-recovery-and-access.md)
- [Leads on revocations and the audit trail](leads-on-access.md)
- [Testing 0.7.0: reads, restores, the agent and leases](testing-0.7.0-reads-restores-and-the-agent.md)

## Measuring
- [An honest measure](an-honest-measure.md)
- [Library derives had not become dearer: the benchmark had changed](the-benchmark-had-changed.md)
- [Running at scale](running-at-scale.md)
- [Measuring the shocks](measuring-the-shocks.md)
- [The comparison, before and at the release](figures-before-the-release.md)
- [The figures of 0.1.0](figures-of-0.1.0.md)
- [The figures of 0.2.0](figures-of-0.2.0.md)
- [The figures of 0.3.0 and 0.4.0](figures-of-0.3.0.md)
- [0.5.0 beside 0.4.0 and the first working version](figures-of-0.5.0.md)
- [The scale of 0.2.0](scale-of-0.2.0.md)
- [The scale of 0.3.0 and 0.4.0](scale-of-0.3.0-and-0.4.0.md)
- [What real machines showed of 0.3.0](on-real-machines.md)
- [250,000 instances on real machines](a-quarter-million.md)
- [What fills the tunnel](what-fills-the-tunnel.md)
- [The figures midway to 0.3.0](figures-midway-to-0.3.0.md)
- [Drops and borrowed reads, checked on real processes](drops-and-joins-on-real-processes.md)
- [Two workloads that nothing was tuned for](two-untuned-workloads.md)
- [The known cases and the studies, before 0.5.0](cases-before-0.5.0.md)

## Bugs
One file for each: who found it, how it showed, its cause, the fix and its test.

- [A `SecretBinary` came back as text](bugs/a-binary-secret-came-back-as-text.md)
- [A blob with an altered name opened](bugs/a-blob-with-an-altered-name-opened.md)
- [A bundle raced a CA's revocation](bugs/a-bundle-raced-a-revocation.md)
- [A keeper's bundle let a revoked CA's clients back in](bugs/a-bundle-revived-a-revoked-ca.md)
- [A cache fell behind what its own agent had said](bugs/a-cache-fell-behind-its-agent.md)
- [A cached answer ignored `Kedge-App`](bugs/a-cached-answer-ignored-its-app.md)
- [A renewable certificate ended although it was used](bugs/a-certificate-ended-in-use.md)
- [A certificate from before the genesis could get keys of two secrets](bugs/a-certificate-from-before-the-genesis.md)
- [A change of keys stopped nodes whose disks were full](bugs/a-change-of-keys-stopped-full-disks.md)
- [A checkpoint that could not fit was drafted every second](bugs/a-checkpoint-that-could-not-fit.md)
- [A node with only a claim held up a recovery for ever](bugs/a-claim-held-up-a-recovery.md)
- [A client stayed with nodes that had been revoked or removed](bugs/a-client-stayed-with-revoked-nodes.md)
- [A client went back to its former app](bugs/a-client-went-back-to-its-former-app.md)
- [A write of several secrets committed, and got 429](bugs/a-committed-write-got-429.md)
- [A crash during `registry replace` needed a recovery](bugs/a-crash-during-a-replacement-needed-a-recovery.md)
- [A crowd from two dozen addresses passed the filter](bugs/a-crowd-from-two-dozen-addresses.md)
- [A held `--accept-loss` replaced a later recovery in an emptied registry](bugs/a-held-order-went-by-another-logs-count.md)
- [A jump of the leader's clocks pauses writes, ten seconds later](bugs/a-jump-of-the-leaders-clocks.md)
- [The node that `--keep` named was not taken](bugs/a-kept-node-was-not-taken.md)
- [A node that had lost its view was not heard](bugs/a-node-without-its-view-was-not-heard.md)
- [A stranger's objection asked for a loss that was already accepted](bugs/a-strangers-objection-outlived-its-disk.md)
- [An accepted loss dropped writes that whole nodes had](bugs/an-accepted-loss-dropped-a-whole-nodes-writes.md)
- [An `--accept-loss` outlived the restart that should have ended it](bugs/an-accepted-loss-outlived-a-restart.md)
- [A lapsed `--keep` kept the other history, and said that it was done](bugs/a-lapsed-keep-kept-the-other-history.md)
- [A plain recovery dropped orders that a node's blocks told of](bugs/a-recovery-dropped-orders-that-blocks-told-of.md)
- [A proof outlived the raise, and kept its node from being heard](bugs/a-proof-outlived-the-raise.md)
- [Status advised a loss where a certificate would do](bugs/status-advised-a-loss-before-a-certificate.md)
- [A node that could not serve blamed its audit trail](bugs/a-node-that-could-not-serve-blamed-its-trail.md)
- [A node's first audit file passed for its newest](bugs/a-first-file-passed-for-the-newest.md)
- [A root that every server forgot took its audit records along](bugs/a-forgotten-root-takes-audit-records.md)
- [A restore gave back rights that had ended](bugs/a-restore-gave-back-ended-rights.md)
- [A short boot served reads, and left no trace](bugs/a-short-boot-left-no-trace.md)
- [A node whose clock stood still hid its reads](bugs/a-stopped-clock-hid-reads.md)
- [A wider mapping let a revoked root's clients in](bugs/a-wider-mapping-hid-a-revoked-root.md)
- [Admins who never took office got the audit trail's keys](bugs/heirs-read-the-audit-trail-in-a-recovery.md)
- [Carrying out one issuer's proposal ended another's](bugs/one-issuers-proposal-ended-anothers.md)
- [Spares kept new clients out](bugs/spares-kept-new-clients-out.md)
- [A cold start gave up on each log before it had arrived](bugs/a-cold-start-gave-up-on-each-log.md)
- [A drill or a development copy took over real clients](bugs/a-copy-took-real-clients.md)
- [After a cut, a node waited a second for a replica that was behind](bugs/a-cut-made-a-node-too-patient.md)
- [One cut-off holder stopped a connected majority](bugs/a-cut-off-holder-stopped-a-majority.md)
- [One wrong bit made a replica's log count as empty](bugs/a-damaged-note-stopped-a-cold-start.md)
- [A dead process's late vote took the place of its successor's](bugs/a-dead-process-outvoted-its-successor.md)
- [A deleted or destroyed password was read from a copy](bugs/a-deleted-password-had-a-copy.md)
- [A demoted replica passed `/readyz`](bugs/a-demoted-replica-said-ready.md)
- [A replica with a disk from an abandoned recovery never voted again](bugs/a-disk-from-an-abandoned-recovery.md)
- [A dismissed certifier read on for 90 days](bugs/a-dismissed-certifier-read-on.md)
- [A recovery dropped revocations along with their history](bugs/a-dropped-historys-revocations.md)
- [A dropped node whose return was interrupted could never join](bugs/a-dropped-node-was-locked-out.md)
- [A failed import left an old value current](bugs/a-failed-import-served-an-old-value.md)
- [A failover passed for a fork](bugs/a-failover-passed-for-a-fork.md)
- [A fenced node stuck to a dead replica](bugs/a-fenced-node-stuck-to-a-dead-replica.md)
- [A folder kept the secrets of an app that came and went](bugs/a-folder-kept-a-passing-app.md)
- [A former member held up a plain recovery](bugs/a-former-member-held-up-a-recovery.md)
- [A full key stayed overdue after the advised write](bugs/a-full-key-stayed-overdue.md)
- [A guard that was given up barred every later replica](bugs/a-given-up-guard-barred-new-replicas.md)
- [The store's random test failed once in a few thousand cases](bugs/a-glance-past-a-damaged-checkpoint.md)
- [A node that had only glimpsed old disks brought a given-up admin back](bugs/a-glimpse-of-old-disks-revived-an-admin.md)
- [A key was in use between the writes of its import or restore](bugs/a-half-imported-key-was-used.md)
- [A confirm that was held back doubled a revoked client's keys](bugs/a-held-confirm-doubled-the-keys.md)
- [A read that hung in a compaction or a repair went unnoticed](bugs/a-hung-compaction-went-unnoticed.md)
- [A mount that hung stopped derives](bugs/a-hung-mount-stopped-derives.md)
- [A joiner that was cut from its region failed every read](bugs/a-joiner-asked-only-silent-lenders.md)
- [A joiner with one unreadable file never asked again](bugs/a-joiner-with-a-bad-file-stays-out.md)
- [A plain recovery dropped writes that only a joiner had](bugs/a-joiners-writes-were-dropped.md)
- [A keeper could leave a withdrawn file in force](bugs/a-keeper-left-a-failed-file-in-force.md)
- [A key's use of a context followed its last import](bugs/a-keys-context-followed-its-last-import.md)
- [A node that missed a recovery gave up its writes unasked](bugs/a-late-node-gave-up-unasked.md)
- [A recovery dropped a revocation that a node showed](bugs/a-later-revocation-of-a-probation.md)
- [A registry leader whose clock kept leaping stopped all writes](bugs/a-leaders-leaping-clock-stopped-writes.md)
- [`root retire` could cut off clients that log in](bugs/a-login-profile-moved-clients-unnoted.md)
- [A login waited half a second for a paused node](bugs/a-login-waited-for-a-paused-node.md)
- [An accepted loss covered writes that were made after it](bugs/a-loss-covered-later-writes.md)
- [An `admin set` that a recovery had lost could not be repeated](bugs/a-lost-admin-set-could-not-be-repeated.md)
- [A lost renewal was forgotten while its call still waited](bugs/a-lost-renewal-was-forgotten.md)
- [A replacement that a recovery had lost looked done](bugs/a-lost-replacement-looked-done.md)
- [A seed that a recovery had given up lived on in one node's memory](bugs/a-lost-seed-lived-on-in-memory.md)
- [A majority in one region refused even derives](bugs/a-majority-in-one-region-stopped.md)
- [A name's first address hid its second](bugs/a-names-first-address-hid-its-second.md)
- [A new node that reached no peer stopped writes at each try](bugs/a-needed-joiner-that-reaches-no-peer.md)
- [A new leader took its own new sequencer for gone](bugs/a-new-sequencer-passed-for-gone.md)
- [A new term was ended by a report from before it](bugs/a-new-term-ended-by-an-old-report.md)
- [A term's end was counted twice](bugs/a-terms-end-was-counted-twice.md)
- [A client went on behind what it had seen](bugs/a-client-went-on-behind-itself.md)
- [A cold start dropped a write that members had stored](bugs/a-cold-start-dropped-a-stored-write.md)
- [A late stored write renewed a secret that was seen to expire](bugs/a-late-stored-write-renewed-a-secret.md)
- [A removed stranger stopped the cluster](bugs/a-removed-stranger-stopped-the-cluster.md)
- [A joiner with a slow copy said that data was missing](bugs/a-copying-joiner-said-that-data-was-missing.md)
- [A damaged index kept every damaged segment](bugs/a-damaged-index-pinned-every-segment.md)
- [A failed first notice left an agent ready](bugs/a-failed-first-notice-left-an-agent-ready.md)
- [A first log refused a revocation](bugs/a-first-log-refused-a-revocation.md)
- [A former admin's certificates lasted for 90 days](bugs/a-former-admins-certificates-lasted.md)
- [A joiner's trail hid every earlier write from `audit export`](bugs/a-joiner-hid-earlier-writes-from-the-export.md)
- [A kept delete was erased as soon as the time was mended](bugs/a-kept-delete-was-erased-early.md)
- [Watchers heard twice of a kept delete](bugs/a-kept-secret-was-deleted-twice.md)
- [A key that was destroyed at format 4 did not keep its numbers](bugs/a-key-destroyed-at-format-4-left-nothing.md)
- [A key did not match its own backup](bugs/a-key-did-not-match-its-own-backup.md)
- [A key refused the KMS blobs of its restored copy](bugs/a-key-refused-its-copys-blobs.md)
- [A killed node's trail passed for whole](bugs/a-killed-nodes-trail-passed-for-whole.md)
- [A lab test failed now and then for a taken port](bugs/a-lab-test-took-the-other-labs-port.md)
- [A large tail never landed over narrow links](bugs/a-large-tail-never-landed.md)
- [A late KMS change undid a later one](bugs/a-late-kms-change-undid-a-later-one.md)
- [A late `transit/restore` retired versions again](bugs/a-late-restore-retired-versions-again.md)
- [A cache hid a write that applied after its 504](bugs/a-late-write-left-the-cache.md)
- [A late write undid what had followed its repeat at another agent](bugs/a-late-write-undid-what-followed-its-repeat.md)
- [A later backup of a key retired nothing](bugs/a-later-backup-retired-nothing.md)
- [A later backup put its retired versions in use](bugs/a-later-backup-revived-retired-versions.md)
- [A leaver's last reads vanished, or its old ones failed every export](bugs/a-leavers-last-reads-vanished.md)
- [A leftover bundle brought back a withdrawn key](bugs/a-leftover-bundle-revived-a-key.md)
- [A leftover grant undid a repeated removal](bugs/a-leftover-grant-undid-a-repeated-removal.md)
- [A leftover proposal undid a destruction, or its calling off](bugs/a-leftover-proposal-undid-a-destruction.md)
- [A long read tore among many deletes, or never ended](bugs/a-long-read-tore-or-never-ended.md)
- [A recovery asked leave to drop writes that were never anchored](bugs/a-loss-was-asked-for-unanchored-writes.md)
- [A recovery that lost nothing pinned a returning node's old state](bugs/a-lossless-recovery-pinned-a-disk.md)
- [An accepted loss did not list a generation whose seed it gave up](bugs/a-lost-generation-was-not-listed.md)
- [A migration shuts out a replica, by an order that never passed](bugs/a-migration-shuts-out-a-replica.md)
- [After a cold start, cosign could not verify with a new key](bugs/a-new-key-had-no-version-one.md)
- [A new key took the numbers of the destroyed one whose name it had](bugs/a-new-key-took-a-destroyed-ones-numbers.md)
- [A new secret passed for the deleted one of its name](bugs/a-new-secret-passed-for-the-deleted-one.md)
- [A service was not told that a passing secret had gone](bugs/a-passing-secret-was-not-told.md)
- [`status` hid the step for a last member that lacks a value](bugs/status-hid-the-step-for-a-last-member.md)
- [`--keep` was offered a node that its own history had revoked](bugs/keep-was-offered-a-revoked-stranger.md)
- [A node said that it served while its certificate had expired](bugs/a-node-served-with-an-expired-certificate.md)
- [A node without news refused good certificates](bugs/a-node-without-news-refused-certificates.md)
- [A paused agent stopped the other renderers of its folder](bugs/a-paused-agent-stopped-other-renderers.md)
- [A planned stop on a full disk dropped audit records](bugs/a-planned-stop-dropped-audit-records.md)
- [A pong ended a client's back-off](bugs/a-pong-ended-the-back-off.md)
- [A promise that was called off barred a replica's restart for good](bugs/a-promise-that-was-called-off.md)
- [A recovery went on from a majority that never heard of its removal](bugs/a-recovery-from-a-majority-that-was-removed.md)
- [A recovery asked for admins whom its registry refused](bugs/a-recovery-asked-for-admins-whom-it-refused.md)
- [A plain recovery passed over a node whose disk it kept shut](bugs/a-recovery-passed-over-a-shut-disk.md)
- [Survivors could not step over a recovery's empty blocks](bugs/a-recovery-stopped-the-step.md)
- [A recovery renewed a secret that reads had found ended](bugs/a-recovery-took-a-void-tail.md)
- [A repeat applied in two apps](bugs/a-repeat-applied-in-two-apps.md)
- [At format 5 a repeated create with a period was refused](bugs/a-repeated-create-was-refused.md)
- [A restart made an agent ready while its service had old secrets](bugs/a-restart-made-an-agent-ready.md)
- [A node that alone remembered its restoration was not heard](bugs/a-restored-node-was-not-heard.md)
- [Another history's drop let a node in](bugs/another-historys-drop-let-a-node-in.md)
- [A restarted node did not save an order](bugs/a-restarted-node-did-not-save-an-order.md)
- [Without hard links, a returning node filled its own disk](bugs/a-returning-node-could-not-set-aside.md)
- [A revoked client still derives at a frozen node](bugs/a-revoked-client-at-a-frozen-node.md)
- [`status` said to move the last disk away](bugs/status-said-to-move-the-last-disk-away.md)
- [`--keep` was offered only a node that settled nothing](bugs/keep-offered-only-a-node-that-settled-nothing.md)
- [An idle joiner kept the last disk waiting](bugs/an-idle-joiner-kept-the-last-disk-waiting.md)
- [`recover` gave up a moment too soon](bugs/recover-gave-up-a-moment-too-soon.md)
- [A recovery passed over a whole node's writes](bugs/a-recovery-passed-over-a-nodes-writes.md)
- [A recovery said to start nodes that already ran](bugs/a-recovery-waits-for-nodes-that-run.md)
- [A node's new boot was marked as silent](bugs/a-new-boot-was-taken-for-silent.md)
- [`status` advised a removal that the registry must refuse](bugs/only-leavers-were-left.md)
- [A node had an era's blocks, and nothing to say which founding began it](bugs/blocks-without-their-founding.md)
- [A revoked member filled the join window](bugs/a-revoked-member-filled-the-window.md)
- [One leaping clock took cluster time along, beside an outvoted one](bugs/a-leap-beside-an-outvoted-clock.md)
- [A node without its disk's keys could not tell how far its log went](bugs/a-node-without-keys-could-not-tell.md)
- [A pending put changed what belongs to the current value](bugs/a-pending-put-changed-the-current-value.md)
- [A joiner could throw away every copy of a large view](bugs/a-joiner-threw-away-every-view.md)
- [A policy's plan overlooked dead and shadowing mappings](bugs/a-plan-overlooked-what-mappings-do.md)
- [A read showed a secret beside the write that deletes it](bugs/a-read-showed-what-a-write-deleted.md)
- [A KMS call that was refused had applied](bugs/a-refused-kms-call-had-applied.md)
- [The oracle missed a loss that the admins had accepted](bugs/the-oracle-missed-an-accepted-loss.md)
- [A damaged folder took the place of a state to be set aside](bugs/a-state-was-not-set-aside-twice.md)
- [The first node to report a load seemed starved](bugs/the-first-to-report-a-load-seemed-starved.md)
- [A refused replacement certificate locked out a quiet client](bugs/a-refused-replacement-locks-a-client-out.md)
- [Renaming a token issuer ended its clients' revocations](bugs/a-renamed-issuer-ended-revocations.md)
- [A key restored under another name opened none of its AWS blobs](bugs/a-renamed-key-opened-no-blob.md)
- [A rendered file lost its stricter mode](bugs/a-rendered-file-lost-its-mode.md)
- [`registry replace` counted a replica whose disk hung](bugs/a-replacement-beside-a-hung-disk.md)
- [A replica that restarted while another of three was down stopped the registry](bugs/a-restart-beside-a-lost-replica.md)
- [A restart forgets which clock was outvoted (open)](bugs/a-restart-forgot-an-outvoted-clock.md)
- [`app restore --between` freed a client that was revoked at another time](bugs/a-restoration-by-time-freed-a-thief.md)
- [A whole restore served clients that were revoked after its backup](bugs/a-restore-revived-revoked-clients.md)
- [A whole restore missed three ways of cutting a client off](bugs/a-restore-missed-three-cut-offs.md)
- [A restored cluster could not dismiss the old one's certifiers](bugs/a-restored-certifier-stayed.md)
- [A restored cluster could not recover at its first start](bugs/a-restored-cluster-could-not-recover.md)
- [A restored key gave a lost version's number to another seed](bugs/a-restored-key-reused-a-number.md)
- [A retired generation's keys stayed in the cache](bugs/a-retired-generation-stayed-cached.md)
- [A call that an SDK had retried applied again, and undid later writes](bugs/a-retried-call-applied-again-later.md)
- [Revoking a node froze servers whose disks hung](bugs/a-revocation-waited-for-a-hung-disk.md)
- [A revoked client's read timed out, and did not say that it was revoked](bugs/a-revoked-clients-read-timed-out.md)
- [After a rotation and a rewrap, a service could not open its data](bugs/a-rewrap-changed-what-opens.md)
- [A rollback restored a value that was never current](bugs/a-rollback-across-a-gap-in-the-history.md)
- [An orderly scale-in took the majority](bugs/a-scale-in-beside-dead-nodes.md)
- [A script's `time set` took any clock](bugs/a-script-set-a-wrong-time.md)
- [A second import stopped a key in use](bugs/a-second-import-stopped-a-live-key.md)
- [A second recovery hid the first one's loss from a running client](bugs/a-second-recovery-hid-the-firsts-loss.md)
- [A second restore of one backup began below the first](bugs/a-second-restore-began-lower.md)
- [A restore asked only one note, and what no restore can know](bugs/a-restore-asked-only-one-note.md)
- [A service was not told of a change that another renderer made](bugs/a-service-was-not-told-beside-another-renderer.md)
- [A serving cluster passed for dead](bugs/a-serving-cluster-passed-for-dead.md)
- [A session that was probed too soon was lost, and its client stayed on TLS](bugs/a-session-probed-too-soon.md)
- [A shut HTTP/2 window had no timer](bugs/a-shut-http2-window-had-no-timer.md)
- [A name that did not resolve stalled a server's other work](bugs/a-silent-name-stalled-other-work.md)
- [`registry replace` with the slot's own key said that the old machine was shut out](bugs/a-slots-own-key-replaced-it.md)
- [An admin's slow clock could make a recovery needed twice](bugs/a-slow-admin-numbered-the-group.md)
- [A replica's slow clock was never outvoted](bugs/a-slow-clock-was-never-outvoted.md)
- [A slow link kept a far clock from being outvoted](bugs/a-slow-link-shielded-a-far-clock.md)
- [A stale file of keys passed while its issuer was revoked](bugs/a-stale-file-revived-a-withdrawn-key.md)
- [A profile with an abandoned line of admins is refused by an older registry](bugs/a-stale-line-shuts-an-admin-out.md)
- [A stalled reader of the log froze a server](bugs/a-stalled-log-reader-froze-a-server.md)
- [A host that stalled the sealer could hide any length of reads](bugs/a-stalled-sealer-hid-reads.md)
- [A starting service missed its signal](bugs/a-starting-service-missed-its-signal.md)
- [A planned stop took the quorum if another replica's disk had just hung](bugs/a-stop-just-after-a-disk-hung.md)
- [A stopped objector made the shown loss total](bugs/a-stopped-objector-made-the-loss-total.md)
- [A stopping agent left patches unanswered](bugs/a-stopping-agent-dropped-requests.md)
- [A stopping leader handed over to nobody](bugs/a-stopping-leader-had-no-heir.md)
- [A storm of joins that was short of CPU fed itself](bugs/a-storm-of-joins-fed-itself.md)
- [A survivor that had missed a write asked the dead first](bugs/a-survivor-asked-the-dead-first.md)
- [One admin could prolong a probation, and so stay in office](bugs/a-thief-prolonged-the-probation.md)
- [A torn audit file failed every export](bugs/a-torn-audit-file-fails-every-export.md)
- [A read showed half of a write just after the format was raised](bugs/a-torn-read-after-the-raise.md)
- [A keeper that was revoked under another name split old and new replicas](bugs/a-twins-keeper-split-the-replicas.md)
- [A client without a lease yet read behind itself](bugs/a-vouched-client-read-behind-itself.md)
- [A recovery that only waited let another history's admins rule](bugs/a-waiting-recovery-gave-another-history-the-rule.md)
- [A write was dated before its sequencer's machine slept](bugs/a-write-dated-before-a-suspension.md)
- [Nodes signed for callers who had gone](bugs/abandoned-batches.md)
- [`admin set` did not say that clients stay in](bugs/admin-set-hid-that-clients-stay.md)
- [`admin set` said that the registry refused, although it was carried out](bugs/admin-set-refused-but-applied.md)
- [Admins who never took office could revoke in a healthy cluster](bugs/admins-who-never-took-office-revoked.md)
- [A recovery adopted two views in turn for ever](bugs/adoptions-without-end.md)
- [Three messages misled an operator who had only the manual](bugs/advice-that-led-nowhere.md)
- [The agent aborted if it could not write its log](bugs/agent-dies-of-its-log.md)
- [The agent dated a repeated write anew](bugs/agent-dropped-a-writes-date.md)
- [An agent was healthy without a role, and its patches queued through an outage](bugs/agent-healthy-without-a-role.md)
- [With a million revoked clients, writes stalled at every snapshot](bugs/all-replicas-wrote-their-snapshots-at-once.md)
- [An abandoned attempt undid later calls](bugs/an-abandoned-attempt-undid-later-calls.md)
- [An accepted loss was reported as none](bugs/an-accepted-loss-was-not-stated.md)
- [An agent locked itself out of a folder that it had taken over](bugs/an-agent-locked-itself-out-of-a-folder.md)
- [An agent was ready for too long](bugs/an-agent-was-ready-for-too-long.md)
- [The retry of an alias call reported a failure after it had applied](bugs/an-alias-retry-reported-a-failure.md)
- [An earlier copy of a withdrawn proposal was carried out](bugs/an-earlier-copy-outlived-its-withdrawal.md)
- [An earlier `recover` took the place of a later one](bugs/an-earlier-recovery-overtook-a-later.md)
- [Survivors with every write stayed down for an empty block](bugs/an-empty-block-stopped-the-survivors.md)
- [A certificate that `renewals off` had ended came back](bugs/an-ended-certificate-came-back.md)
- [An expiry forgot the kinds and copies of inherited versions](bugs/an-expiry-forgot-inherited-kinds-and-copies.md)
- [An export took a silent node's trail for absent](bugs/an-export-did-not-say-who-was-silent.md)
- [A joiner with a full disk kept dead members from being dropped](bugs/an-idle-joiner-stopped-the-drop.md)
- [An import filled a destroyed secret that was made here](bugs/an-import-filled-a-destroyed-secret.md)
- [An import took a destroyed key's numbers](bugs/an-import-took-a-destroyed-keys-numbers.md)
- [Keys that 0.5.0 destroyed left no trace](bugs/keys-that-0.5.0-destroyed.md)
- [An import took a secret of the same second for its own copy](bugs/an-import-took-a-twin-for-its-copy.md)
- [At format 5 an import's marks became retirements](bugs/an-imports-marks-became-retirements.md)
- [An issuer whose nodes were all dropped was taken for a typing mistake](bugs/an-issuer-of-dropped-nodes-was-unknown.md)
- [An issuer with a new name and all new keys ended its revocations](bugs/an-issuer-with-a-new-name-and-keys.md)
- [A PSS signature with an unusual salt was called false](bugs/an-odd-salt-was-called-false.md)
- [An old agent erased a history again](bugs/an-old-agent-erased-a-history-again.md)
- [An old agent's write could mean two things](bugs/old-agents-writes-meant-two-things.md)
- [One old entry let replicas follow their clocks' step back](bugs/an-old-entry-bore-out-a-step-back.md)
- [An order for a new mapping brought back withdrawn keys](bugs/an-old-file-undid-a-keepers-keys.md)
- [An earlier render passed for current](bugs/an-old-folder-passed-for-current.md)
- [The restore of 0.5.0 disabled a live key at new nodes](bugs/an-old-restore-disabled-a-live-key.md)
- [A proposal without a basis undid a later order](bugs/an-order-without-a-basis.md)
- [An outage gave a rendered folder to another prefix](bugs/an-outage-gave-a-folder-away.md)
- [Nothing showed that a key had stopped rotating](bugs/an-overdue-key-went-unseen.md)
- [A node that could not check certificates answered without the request's id](bugs/an-unjudged-request-lost-its-id.md)
- [A rollback that nobody notices gives a generation a second seed](bugs/an-unnoticed-rollback-repeats-seeds.md)
- [A date that could not be read lost its veto](bugs/an-unreadable-date-lost-its-veto.md)
- [0.5.0 could not read 0.4.0's audit cursor](bugs/an-upgrade-broke-the-audit-cursor.md)
- [Long answers were charged only once they were ready to send](bugs/answers-were-charged-too-late.md)
- [`AWSPREVIOUS` gave a version from further back](bugs/awsprevious-gave-an-older-version.md)
- [A backup held the policy of one moment and the records of an earlier one](bugs/backup-of-two-moments.md)
- [`backup --out -` succeeded, and piped no backup](bugs/backup-to-a-dash.md)
- [One bad sector hid the rest of an audit file](bugs/bad-sector-hid-an-audit-file.md)
- [Writes of several secrets stopped every long read](bugs/batches-stopped-a-read.md)
- [A bundle dropped a root whose key another had](bugs/bundle-drops-a-renamed-root.md)
- [The agent's cache outlasted a suspension](bugs/cache-outlasted-a-suspension.md)
- [The agent's caches had no upper bound](bugs/caches-without-a-bound.md)
- [A conditional write turned a plain secret into JSON](bugs/cas-write-turned-a-secret-json.md)
- [A client whose certificate named no master secret got keys of a second](bugs/certificate-that-names-no-secret.md)
- [A running client read behind its own write](bugs/client-reads-behind-itself.md)
- [Running clients lost their certificates](bugs/clients-lost-their-certificates.md)
- [Five small oversights in the clients](bugs/clients-small-oversights.md)
- [Small ways in which clients stuck](bugs/clients-small-stalls.md)
- [Library clients that were not answered sent more](bugs/clients-that-are-not-answered-send-more.md)
- [After a cold start, survivors with every write were said to lack the data](bugs/cold-survivors-were-said-to-lack-the-data.md)
- [Compaction filled short disks, and freed nothing on full ones](bugs/compaction-ignored-the-room.md)
- [Custody left the first admin's CAs and delegates](bugs/custody-leaves-a-way-in.md)
- [Members that were cut off skipped the roll call](bugs/cut-off-members-skipped-the-roll-call.md)
- [A node that was cut off stranded the clients of a new app](bugs/cut-off-node-stranded-a-new-app.md)
- [With over seven nodes, `status` missed large cuts](bugs/cuts-unseen-in-a-large-cluster.md)
- [One altered byte in a replica's log kept it down](bugs/damaged-format-byte-stops-a-replica.md)
- [A write was dated after a later one](bugs/dates-fell-along-the-log.md)
- [A dead boot took the running one's slot](bugs/dead-boot-takes-the-slot.md)
- [A recovery went by the clocks of dead processes](bugs/dead-processes-kept-a-wrong-time.md)
- [After one pause, a dead source held up a copy for minutes](bugs/dead-source-holds-a-copy.md)
- [A registry from before the raise was deaf to an objection](bugs/deaf-from-before-the-raise.md)
- [Two clusters took each other's tokens](bugs/default-audience.md)
- [A delegate's folder never learnt later admins or former replicas](bugs/delegate-never-learns.md)
- [Some denied requests left no record, or one without a name](bugs/denials-without-a-record.md)
- [A destroyed key stayed in `set-aside/`, and nobody was told](bugs/destroyed-key-stays-aside.md)
- [A dismissed auditor's keys opened later records](bugs/dismissed-auditor-reads-on.md)
- [A dismissed certifier's certificates lasted as long as it chose](bugs/dismissed-certifiers-certificates.md)
- [An order said "Done" before any key node had saved it](bugs/done-before-it-was-saved.md)
- [Empty replicas knew only the first machines and the first admins](bugs/empty-replicas-ignored-their-folders.md)
- [A named key's version was used before a majority had its seed](bugs/encrypted-under-an-unsaved-seed.md)
- [`admin set` did not end earlier issuers](bugs/ended-issuer-revived.md)
- [The new ways to end a credential did not hold everywhere](bugs/endings-that-did-not-hold.md)
- [Three endings were missed](bugs/endings-that-were-missed.md)
- [With two agents on a folder, equal files restarted the service](bugs/equal-files-restarted-a-service.md)
- [Two recoveries gave out one era](bugs/era-given-out-twice.md)
- [Messages that named no cause, or a safeguard that was not there](bugs/errors-that-named-no-cause.md)
- [Expired secrets got new ones refused on short disks](bugs/expired-secrets-held-the-disks.md)
- [Expiries filled short disks, and stopped every app's reads](bugs/expiries-filled-the-disks.md)
- [One app's expiries made a block that no link carried](bugs/expiries-make-too-large-a-block.md)
- [An export called a stopped member's records lost](bugs/export-cried-gap-for-a-stopped-member.md)
- [After 2,000 boots of a node, no export with a cursor got its trail](bugs/export-died-after-a-crash-loop.md)
- [An export skipped for good the records that its node had kept](bugs/export-skipped-what-was-kept.md)
- [The audit export skipped records, and exited with 0](bugs/export-skips.md)
- [A failed read made the store forget where a value is](bugs/failed-read-forgets-the-place.md)
- [A copy crawled when only a far joiner had the state](bugs/far-joiner-is-the-only-source.md)
- [Disks that something else had filled took no delete](bugs/filled-disks-take-no-delete.md)
- [`audit find` showed each repeat of a write](bugs/find-showed-a-repeated-write-twice.md)
- [A revoked node could pose as a key node to library clients](bugs/first-root-signs-leases.md)
- [A rendered folder lacked its new names for a moment](bugs/folder-lacked-its-new-names.md)
- [New admins can't revoke on a registry that has forgotten them](bugs/forgotten-admins-could-not-revoke.md)
- [One former admin and one node's host read secrets from after custody](bugs/former-admin-opens-a-new-node.md)
- [A recovery kept the wrong orders](bugs/former-admin-outlasts-recovery.md)
- [A client with four silent links looked no further](bugs/four-silent-links-ended-the-search.md)
- [A new secret's lifetime ended the deleted one whose name it took](bugs/a-lifetime-ended-a-kept-secret.md)
- [A writer's dates could drop a key's version at once](bugs/a-retirement-dated-by-its-writer.md)
- [A policy's plan never said what it would take away](bugs/a-policy-plan-that-took-nothing-away.md)
- [Forgotten connections stopped a client for 15 s](bugs/forgotten-connections-stopped-a-client.md)
- [A member that only former admins had certified was not heard](bugs/former-admins-member-was-not-heard.md)
- [At a frozen node, a revoked client decrypted and signed](bugs/frozen-node-named-keys.md)
- [A node with a full disk asked for the same blocks without a pause](bugs/full-disk-asks-without-pause.md)
- [At a limit, no right could be taken away](bugs/full-lists-kept-rights.md)
- [One admin could end all revocation of clients](bugs/full-revocation-table.md)
- [Admins whose `admin set` was given up can still order a recovery](bugs/given-up-admins-can-recover.md)
- [Hedges starved a narrow link](bugs/hedges-starved-a-narrow-link.md)
- [A suspended node applied an old write over a newer one](bugs/held-write-applies-again.md)
- [A held write applied again if it had no `Date`, or a new one](bugs/held-write-without-a-date.md)
- [A plain secret that a rollback hid turned into JSON at older nodes](bugs/hidden-plain-turned-json-at-older-nodes.md)
- [A new kind of frame was taken for the answer](bugs/hints-taken-for-answers.md)
- [HTTP refused a large ciphertext from elsewhere](bugs/http-refused-a-large-ciphertext.md)
- [HTTP/1.1 went on after a framing error, and `x#old` erased `x`](bugs/http1-goes-on-after-an-error.md)
- [A node whose reads hung stayed ready](bugs/hung-reads-stay-ready.md)
- [An idle agent put a denial into the audit trail](bugs/idle-agent-was-denied.md)
- [`import --vault` said nothing of a deletion that was still to come](bugs/import-dropped-a-scheduled-deletion.md)
- [A second import erased AWS's stages and description](bugs/import-erased-the-stages.md)
- [`import` skipped secrets, or took other teams', and exited with 0](bugs/import-misreads.md)
- [`import` stored an unknown tool's wrapper as a secret](bugs/import-of-unknown-wrappers.md)
- [A second import replaced a write that was made here](bugs/import-replaced-a-write-here.md)
- [An imported version that was destroyed had the next one's version](bugs/imported-versions-shared-a-number.md)
- [Backups that the present holders could not restore](bugs/increment-after-escrow-change.md)
- [After a rollback, two old versions with equal bytes were taken for copies](bugs/inherited-versions-were-taken-for-copies.md)
- [The install guide broke its own first sentence](bugs/install-guide-let-one-admin-in.md)
- [An interrupted `restore --dev` became a cluster with another secret](bugs/interrupted-restore.md)
- [Two subjects got one URI, and some listed keys logged nobody in](bugs/issuer-keys-misread.md)
- [After `admin set`, new issuers and nodes could not join](bugs/issuer-made-again-is-dead.md)
- [Two joiners that were sent back too soon](bugs/joiners-after-a-recovery.md)
- [Joiners with bad disks stopped a healthy majority](bugs/joiners-cost-the-majority.md)
- [A crowd of joiners used up a backup's tries](bugs/joiners-used-up-a-backups-tries.md)
- [The status offered nodes that `--keep` then refused](bugs/keep-was-offered-nodes-that-it-refused.md)
- [One keeper locked out another CA's clients](bugs/keeper-locks-out-others.md)
- [Keeping a stranger never ended, if a release had been revoked](bugs/keeping-a-stranger-never-ended.md)
- [Kept versions got a put refused under a lowered quota](bugs/kept-versions-refused-a-put-under-a-lowered-quota.md)
- [Labels got a put refused under a lowered quota](bugs/labels-refused-a-put-under-a-lowered-quota.md)
- [A key's change ignored `If-Match`](bugs/key-change-ignores-its-condition.md)
- [Key nodes' clocks, or one replica's, held time back](bugs/key-nodes-held-time-back.md)
- [Keyed deletes ran out on short disks](bugs/keyed-deletes-ran-out-on-short-disks.md)
- [A keyed rotation kept its 429 after room was made](bugs/keyed-rotation-keeps-its-429.md)
- [A keyed write took a live lock](bugs/keyed-write-took-a-live-lock.md)
- [A node wrote under keys that the cluster had given up](bugs/keys-of-an-unchecked-registry.md)
- [Keys stopped rotating after a wrong clock was mended](bugs/keys-stopped-rotating-after-a-wrong-clock.md)
- [A disk got keys that no saved view led to](bugs/keys-that-no-view-led-to.md)
- [KMS called a retired version's proof false](bugs/kms-called-a-retired-versions-proof-false.md)
- [KV version 1 differed from Vault's in three answers](bugs/kv-1-differed-from-vault.md)
- [The signatures of a lapsed proposal still allowed its release](bugs/lapsed-proposal-allows-its-release.md)
- [The registry's largest state did not fit a link](bugs/largest-view-outgrew-a-link.md)
- [Joiners with very slow disks passed for ones that keep up](bugs/late-acks-passed-for-keeping-up.md)
- [A late body got 400, which a client in doubt took as settled](bugs/late-body-got-400.md)
- [A late repeat of a put brought an expired value back](bugs/late-repeat-revives-an-expired-value.md)
- [A late volume was changed on the strength of another folder](bugs/late-volume-erased-by-name.md)
- [Late votes held cluster time back, with no doubt shown](bugs/late-votes-held-time-back.md)
- [After a planned stop and start, nodes were thrown out and looked healthy](bugs/leaver-removed-after-its-restart.md)
- [Nodes that had left were shown as rejected](bugs/leavers-were-shown-as-rejected.md)
- [A lifetime that began while time was ahead outlives `time set`](bugs/lifetimes-outlived-a-correction.md)
- [What the clients and tools still get wrong](bugs/limits-of-the-tools.md)
- [What is left under the limits of cluster time, and why](bugs/limits-of-time.md)
- [What is left under the trust model's limits, and why](bugs/limits-of-trust.md)
- [A link under `data/` gave away the platform key](bugs/links-under-data.md)
- [After many changes of admins, whoever had been away was locked out for good](bugs/locked-out-after-many-admin-sets.md)
- [`kedge login` dropped a renewal that it could not save](bugs/login-dropped-a-renewal.md)
- [A stranger's chain of certificates held a client thread for seconds](bugs/long-chain-holds-a-thread.md)
- [Compacting long histories held up other apps](bugs/long-histories-stall-others.md)
- [One secret's history stopped every join](bugs/long-history-stops-joins.md)
- [A page of over 1,000 names was of several moments](bugs/long-page-of-two-moments.md)
- [A client stayed on datagrams that could not carry its secrets](bugs/long-secrets-stuck-on-datagrams.md)
- [`status` advised a loss on one node's word](bugs/loss-advised-on-one-word.md)
- [`lost+found` passed for a state that was set aside](bugs/lost-and-found-passed-for-a-state.md)
- [A key whose stored answer was lost kept the cluster degraded](bugs/lost-key-answer-stays.md)
- [A lost value failed every read by prefix around it](bugs/lost-value-hides-its-neighbours.md)
- [A damaged value in the very last block stopped all reads and writes](bugs/lost-value-in-the-last-block.md)
- [A value that no disk had could not be replaced or destroyed](bugs/lost-value-stops-its-own-cure.md)
- [A lost value let its last holder be removed, and kept a survivor from going on](bugs/lost-values-and-removals.md)
- [A node with many bad sectors never opened beside a dead one](bugs/many-bad-sectors-beside-a-dead-node.md)
- [`admin set` took a key that was no key](bugs/mistyped-admin-key.md)
- [A mistyped revocation said "Done"](bugs/mistyped-revocation.md)
- [When most key nodes are killed outright, the rest wait for an admin](bugs/most-nodes-killed-outright.md)
- [An intermediate with `--name` escaped revocation and narrowing](bugs/named-intermediate.md)
- [Before the raise, a node stored audit records that the old release called damaged](bugs/new-audit-record-before-raise.md)
- [New blocks filled the disk of a node whose copy got no answer](bugs/new-blocks-filled-a-copys-disk.md)
- [A listing of a share gave a `next` that no request could send](bugs/next-too-long-under-a-share.md)
- [`status` named no way out when no key node had the secret](bugs/no-way-out-without-the-secret.md)
- [A plain client could take a revoked node for a good one for 30 days](bugs/node-certificates-last-a-month.md)
- [The command said "not applied" for changes that were](bugs/not-applied-but-applied.md)
- ["Not found" had no version](bugs/not-found-had-no-version.md)
- [An authority that was not upgraded attested nobody after the next `admin set`](bugs/old-authority-after-the-raise.md)
- [After a restore, the old cluster could still acknowledge writes](bugs/old-cluster-after-a-restore.md)
- [Old disks brought back a cancelled removal, with its excuse](bugs/old-disks-brought-back-an-excuse.md)
- [Old registry disks gave old orders again](bugs/old-disks-gave-old-orders-again.md)
- [`--old-is-dead` missed a cluster that was itself restored](bugs/old-is-dead-missed-a-restored-cluster.md)
- [Older nodes name no app](bugs/older-nodes-name-no-app.md)
- [Far past capacity, one app's crowd cost other apps their sessions](bugs/one-apps-crowd-costs-others-their-sessions.md)
- [One app's queue halved every pause](bugs/one-apps-queue-halved-every-pause.md)
- [One call to a key took two writes](bugs/one-call-to-a-key-took-two-writes.md)
- [One caller's wrong date got others' patches refused](bugs/one-callers-date-vetoed-another.md)
- [One replica's clock made key nodes' certificates last for years](bugs/one-clock-lengthened-node-certificates.md)
- [One file that could not be synced kept a node down](bugs/one-closed-file-kept-a-node-down.md)
- [One wrong clock took an app's idempotency keys until its time came](bugs/one-date-ahead-locks-the-keys.md)
- [One host could push every node's audit heads out of the registry](bugs/one-host-evicts-audit-heads.md)
- [Damage to the same place on every disk stopped all reads and writes](bugs/one-lost-record-stops-all.md)
- [One value that no disk had stopped every app for good](bugs/one-lost-value-stops-all.md)
- [One name froze a whole rendered folder](bugs/one-name-froze-a-folder.md)
- [The first rule for doubt let one replica's clock stop service](bugs/one-replicas-clock-stopped-service.md)
- [One `repoint` let `root retire` cut off the plain clients](bugs/one-repoint-disarmed-root-retire.md)
- [Small untruths of the operator's commands and manual](bugs/operators-false-sentences.md)
- [An order with no basis never went stale](bugs/order-without-a-basis.md)
- [`node remove` said "Done" after it was called off](bugs/orders-that-wait.md)
- [Other writers erased AWS's stages and staged versions](bugs/other-writers-erased-the-stages.md)
- [Backups, exports and restores trusted versions from another history](bugs/outsiders-on-another-history.md)
- [One admin could end all administration by padding a proposal](bugs/padded-admin-set.md)
- [Python's later pages lost their request's id](bugs/pages-lost-their-request-id.md)
- [A node that caught up on a small disk filled it, and never recovered](bugs/paused-node-fills-its-own-disk.md)
- [After a pause, plain clients stayed late for as long as their load lasted](bugs/plain-crowd-stays-down.md)
- [A password turned into JSON after Vault's delete](bugs/plain-secret-turns-json.md)
- [`previous` gave a value that had never been current](bugs/previous-gave-a-pending-value.md)
- [`restore --app --prune` erased without asking](bugs/prune-erased-unasked.md)
- [`restore --app --prune` erased a secret whose value the backup lacked](bugs/prune-erased-what-the-backup-lacked.md)
- [Python called an applied write invalid](bugs/python-doubt.md)
- [Python gave up a good certificate for a refused one](bugs/python-dropped-a-good-certificate.md)
- [After a fork, Python's `get` gave another secret's value](bugs/python-fork.md)
- [Python kept a certificate that ended during an outage](bugs/python-kept-an-ended-certificate.md)
- [Python failed a request with a certificate that no node had judged](bugs/python-kept-an-unjudged-certificate.md)
- [Python's direct client kept its first certificate, and hid a refusal](bugs/python-kept-its-first-certificate.md)
- [Python's `Client.login` let its certificate and its nodes run out](bugs/python-login-upkeep.md)
- [One rate's 429 stopped all of Python's requests](bugs/python-one-rate.md)
- [Python's watch needed the right to list, and a long read failed after `main`](bugs/python-small-faults.md)
- [Python took a cut answer for an empty secret](bugs/python-took-a-cut-answer-for-a-value.md)
- [A Python client that only watched learnt of no other node](bugs/python-watcher-had-no-standby.md)
- [The quota's alert never fired for library clients](bugs/quota-alert-never-fires.md)
- [`status` understated what the quotas promise](bugs/quotas-promised-too-little.md)
- [The raise left alive the issuers that an earlier `admin set` was to end](bugs/raise-leaves-ended-issuers.md)
- [Two kinds of request spent a rate that was not theirs](bugs/rates-were-charged-to-the-wrong-account.md)
- [Read errors that passed made every node erase its store](bugs/read-errors-erase-the-store.md)
- [A roll that obeyed `/readyz` left members in one region](bugs/ready-joiners-ended-two-regions.md)
- [A rolling change of volumes emptied the whole registry](bugs/ready-on-the-former-volume.md)
- [The agent was ready while a folder was stale, closed or gone](bugs/ready-with-a-stale-folder.md)
- [An agent was ready while its service had not been told](bugs/ready-with-an-untold-service.md)
- [A node that was certified again kept its old region and issuer](bugs/recertified-node-keeps-its-slot.md)
- [Nothing checked that a node's records had the digest that it claimed](bugs/records-taken-on-trust.md)
- [`recover` counted nodes that could not know, and missed some that did](bugs/recover-took-any-witness.md)
- [An order was refused, and then carried out](bugs/refused-but-applied.md)
- [Writes that changed nothing filled every disk](bugs/refused-keyed-writes-filled-the-disks.md)
- [`release allow` hid that only the registry had its order](bugs/release-allow-hid-that-it-was-unsaved.md)
- [A volume that was mounted again was never read again](bugs/remounted-volume-is-never-read-again.md)
- [A rendered file outlasted its lifetime, and the agent was ready](bugs/rendered-file-outlasted-its-lifetime.md)
- [A renewal replaced a good certificate with one that no node took](bugs/renewal-locks-out.md)
- [A renewal was dropped unless its folder could be written](bugs/renewal-needed-a-writable-folder.md)
- [Short runs never renewed, and a renewal took the file from its service](bugs/renewals-lock-out.md)
- [Renewals were dropped after a new profile, or ended at one error](bugs/renewals-that-stop.md)
- [A dismissed certifier got new certificates by repeating an order](bugs/repeated-certify.md)
- [`registry replace` misreported, once its order came first](bugs/replace-after-its-order.md)
- [`registry replace` took the quorum away](bugs/replace-takes-the-quorum.md)
- [Before format 3, empty replicas did not know one that had been replaced](bugs/replaced-replica-before-format-3.md)
- [Replacing the replicas in turn lost most of a long admin log](bugs/replaced-replicas-lose-the-admin-log.md)
- [A replica that was replaced before format 3 was still a replica](bugs/replica-replaced-before-raise.md)
- [`repoint` said "Moved", and clients trusted only the old root](bugs/repoint-moves-nobody.md)
- [A sequencer resigned after a mere stall](bugs/resigns-after-a-stall.md)
- [A restart forgot a lost value, and let its last holder go](bugs/restart-forgets-a-lost-value.md)
- [Each restart left a segment open](bugs/restarts-use-up-the-files.md)
- [A restore revived a retired root's certificates, and broke renewals](bugs/restore-and-renewals.md)
- [`restore --app` took another cluster's file, and left lifetimes](bugs/restore-app.md)
- [An erased secret came back without its tags](bugs/restore-dropped-the-tags.md)
- [`restore --app` could never pass a name that a share had taken](bugs/restore-stopped-at-a-shadowed-name.md)
- [`restore --app` took a drill's backup for the real cluster's](bugs/restore-took-a-drills-backup.md)
- [`restore --app --prune` erased what a fast clock had only hidden](bugs/restore-went-by-a-fast-clocks-mark.md)
- [`ca restore` brought back renewals that had been turned off](bugs/restored-ca-renews-again.md)
- [The oracle forgot a restoration that was made during a recovery](bugs/oracle-forgot-a-restoration.md)
- [A node that was restored during a recovery did not come back](bugs/restored-during-a-recovery.md)
- [A restored node had no say in a recovery](bugs/a-restored-node-had-no-say.md)
- [Old disks silenced a restored node for good](bugs/old-disks-silenced-a-restored-node.md)
- [One app's lost record stopped every app](bugs/one-apps-lost-record-stopped-the-others.md)
- [Given-up records replaced right ones](bugs/given-up-records-replaced-right-ones.md)
- [A lone member with a given-up disk said that it was not registered](bugs/a-lone-given-up-disk-said-it-was-not-registered.md)
- [A recovery left a disk shut that it could have opened](bugs/a-recovery-left-a-disk-shut.md)
- [A borrowed read was answered after a long pause](bugs/a-loan-outlasted-a-pause.md)
- [Python's long write never ended on a narrow link](bugs/a-long-write-timed-out-in-python.md)
- [A node's mark could not stand in for its log](bugs/a-mark-was-too-weak-to-answer.md)
- [A clock that had been mended stayed outvoted](bugs/a-mended-clock-stayed-outvoted.md)
- [A node applied its old copy of blocks that had been proposed again](bugs/a-node-applied-its-old-copy-of-a-tail.md)
- [A node that had heard old disks objected to the true ones](bugs/a-node-objected-to-the-true-disks.md)
- [After a cut, a node went back to replicas that were behind](bugs/a-node-went-back-to-a-replica-that-was-behind.md)
- [A pending put lost the previous value](bugs/a-pending-put-lost-the-previous-value.md)
- [A full quota refused `DeleteSecret`](bugs/a-quota-refused-delete-secret.md)
- [After a raise, a returning node took the registry for rolled back](bugs/a-raise-looked-like-a-rollback.md)
- [A recovery believed a majority that had been cut off](bugs/a-recovery-believed-cut-off-members.md)
- [The state that a recovery went on from stayed set aside](bugs/a-recoverys-own-state-stayed-aside.md)
- [A process that was removed or replaced never objected](bugs/a-removed-process-never-objected.md)
- [A renewal could overwrite a new credential](bugs/a-renewal-overwrote-a-new-credential.md)
- [A repeat entered the app of a restarted agent](bugs/a-repeat-entered-a-restarted-agents-app.md)
- [Before format 6, a repeated create dropped its period](bugs/a-repeated-create-dropped-its-period.md)
- [The repeat of an interrupted restore disabled a key in use](bugs/a-repeated-restore-disabled-a-live-key.md)
- [A recovery that had been replaced waited for ever](bugs/a-replaced-recovery-waited-for-ever.md)
- [`restore --app` took a lifetime that ended seconds later for the backup's](bugs/a-restore-took-a-near-end-for-the-same.md)
- [`restore --app` after a `rollback` wrote a needless version](bugs/a-restore-undid-a-rollbacks-rounding.md)
- [A restored serial number stayed revoked](bugs/a-serial-stayed-revoked-in-another-app.md)
- [The retry of a stage's removal reported a failure](bugs/a-stages-removal-failed-at-its-retry.md)
- [Python's watch ended with its certificate](bugs/a-watch-ended-with-its-certificate.md)
- [After a long pause, a replica that had missed it vouched for the old time](bugs/a-withheld-vote-left-old-votes-standing.md)
- [A second missed pause left the old votes standing](bugs/a-second-missed-pause-left-old-votes.md)
- [A restarted member led by its last process's claim to a tail](bugs/a-restarted-member-led-by-its-old-claim.md)
- [A member whose log could not be read was given up](bugs/an-unreadable-log-was-given-up.md)
- [A holder that had restarted held up every term, even under the standing excuse](bugs/a-restarted-holder-held-up-the-excuse.md)
- [A dropped write could outrank the first write of the next term](bugs/a-dropped-write-outranked-the-next-term.md)
- [An emptied disk spoke for a process that had run on](bugs/an-emptied-disk-disproved-a-tail.md)
- [A plain recovery preferred a partial copy of a tail to the whole original](bugs/a-recovery-prefers-a-partial-copy.md)
- [`status` could advise moving the last disk away](bugs/status-advised-moving-the-last-disk.md)
- [Three recoveries with poor advice](bugs/three-recoveries-with-poor-advice.md)
- [A recovery adopted a lower minimum at once](bugs/a-recovery-adopted-a-lower-minimum.md)
- [An import stopped a live key at a destroyed key's number](bugs/an-import-stopped-at-a-destroyed-number.md)
- [A history that 0.5.0's command had imported was called a conflict](bugs/an-old-commands-import-was-a-conflict.md)
- [An older version's undelete ended `DeleteSecret`, or brought it back](bugs/an-undelete-ended-or-revived-delete-secret.md)
- [`node restore` did not bring a node back after `admin set`](bugs/restored-node-stays-out.md)
- [`restore --app` added its waits to lifetimes](bugs/restored-tokens-outlived-their-ends.md)
- [Sixteen restores took versions past 2^53](bugs/restores-used-up-the-versions.md)
- [`root retire` cut off the clients that had moved](bugs/retire-cuts-off-the-moved.md)
- [`root retire` from another admin's folder cut off moved clients](bugs/retire-from-another-folder.md)
- [Retired replicas made a registry, and served old values](bugs/retired-replicas-made-a-registry.md)
- [One write id applied twice](bugs/retry-applied-twice.md)
- [A returning node dropped blocks that it had acknowledged](bugs/returning-node-drops-its-blocks.md)
- [Revocations in a row took half a second each](bugs/revocations-in-a-row-took-half-a-second-each.md)
- [A revoked issuer's node came back with another certificate](bugs/revoked-issuers-node-returns.md)
- [Replicas could not roll off a release that was revoked first](bugs/revoked-release-blocks-the-roll.md)
- [Two histories with an `admin set` each leave no way on](bugs/rival-admins-left-no-way-on.md)
- [`rollback` trusted dates that `time set` had made wrong](bugs/rollback-across-a-correction.md)
- [`rollback` blamed a change for a refused lifetime](bugs/rollback-blamed-a-change-for-a-refused-lifetime.md)
- [`rollback` called a staged version lost](bugs/rollback-called-a-staged-version-lost.md)
- [`rollback` guessed which versions had been deleted](bugs/rollback-guessed-which-versions-were-deleted.md)
- [`rollback` kept a bad deploy's lifetime](bugs/rollback-kept-a-bad-lifetime.md)
- [`rollback` left the versions of a deleted secret open](bugs/rollback-left-a-deleted-secrets-versions-open.md)
- [A rollback left a revived secret](bugs/rollback-left-a-revived-secret.md)
- [`rollback` left bad values, revived hidden ones, and exited with 0](bugs/rollback-misjudges.md)
- [`rollback` overlooked an import that had old dates](bugs/rollback-overlooked-an-import.md)
- [`rollback` served a token after its end](bugs/rollback-served-an-ended-token.md)
- [`rollback` took equal bytes for the same kind](bugs/rollback-took-equal-bytes-for-one-kind.md)
- [`rollback` changed one secret in several writes](bugs/rollback-took-several-writes.md)
- [`rollback` took a long-deleted value for the one of its time](bugs/rollback-took-what-an-expiry-left.md)
- [After a time that was set back, a rollback changed nothing and exited with 0](bugs/rollback-trusted-a-lowered-floor.md)
- [`rollback` hid live secrets, by what a neighbouring version said](bugs/rollback-went-by-the-neighbour.md)
- [A registry that went back overtook the true one](bugs/rolled-back-registry-overtakes.md)
- [Three ways in which room was miscounted](bugs/room-is-miscounted.md)
- [`status` said SAFE when one failure would stop the cluster](bugs/safe-when-it-was-not.md)
- [A new generation's seed passed through the registry under generation 0](bugs/seed-passes-through-the-registry.md)
- [A joiner that was sent back kept a disk error for ever](bugs/sent-back-joiner-keeps-its-error.md)
- [A new mapping revived a certificate that was revoked by its serial number](bugs/serial-revived-by-mapping.md)
- [The servers' clocks alone could end the wait before a key's destruction](bugs/servers-clocks-ended-a-keys-wait.md)
- [Servers' clocks and an unrelated write erased live secrets](bugs/servers-clocks-erased.md)
- [A service never heard of its new secret](bugs/service-never-told.md)
- [A returning node with a disk of the documented size never caught up](bugs/set-aside-fills-the-disk.md)
- [A watch stayed silent when its prefix became a share](bugs/share-under-a-watch.md)
- [A recovery lost more than it showed, or asked where nothing was lost](bugs/shown-loss-untrue.md)
- [A restarted cluster took a member's silence for consent](bugs/silence-was-taken-for-consent.md)
- [Silent callers took every file of a server](bugs/silent-callers-took-every-file.md)
- [Behind random cuts, writes waited longer than the tests admitted](bugs/slow-behind-random-cuts.md)
- [On a slow link a node never caught up](bugs/slow-link-never-catches-up.md)
- [Slow look-ups stopped backups](bugs/slow-look-ups-stopped-backups.md)
- [Stores that opened slowly stopped the cluster for good](bugs/slow-stores-stopped-the-cluster.md)
- [One damaged byte in each disk's checkpoint stopped a small cluster](bugs/small-checkpoint-one-frame.md)
- [A small file that could not be read was taken for a missing or foreign one](bugs/small-files-taken-for-foreign.md)
- [A replica that was cut off refused a new admin for everyone](bugs/stale-replica-refuses-the-admin.md)
- [After an outage, the time at which it began passed for the present](bugs/stale-time-passed-for-the-present.md)
- [Suspended replicas left time behind for good](bugs/suspended-replicas-left-time-behind.md)
- [Sweeps of expiries slow other apps, and make none late](bugs/sweeps-of-expiries-slow-others.md)
- [Four tests that a paused machine failed](bugs/tests-that-a-paused-machine-failed.md)
- [The 66th restore of one backup began above 2^53](bugs/the-66th-restore-passed-2-to-the-53.md)
- [The removal that `status` advised could not end](bugs/the-advised-removal-could-not-end.md)
- [The agent dropped a write's date if that was ahead](bugs/the-agent-dropped-a-later-date.md)
- [The shipped HAProxy file cut writes at a planned stop](bugs/the-balancer-cut-a-planned-stop.md)
- [The shipped HAProxy file never failed over to another region](bugs/the-balancer-never-went-abroad.md)
- [On a filled disk the ballast only ever shrank](bugs/the-ballast-only-ever-shrank.md)
- [A kept delete and its versions disagreed](bugs/the-bin-and-its-versions-disagreed.md)
- [A power cut could tear the mark's copy of `keys`](bugs/the-spare-keys-could-be-torn.md)
- [The tests' Kubernetes API server never came up](bugs/the-tests-api-server-never-came-up.md)
- [Eleven mutations had stopped testing their rules](bugs/later-rules-masked-mutations.md)
- [What an agent of 0.5.0 still gets wrong about deleted secrets](bugs/limits-of-old-agents.md)
- [The tests' fake beacon died of a stray datagram](bugs/the-fake-beacon-died-of-a-stray-datagram.md)
- [The first root opened later audit records](bugs/the-first-root-opened-later-records.md)
- [A cut-off node lost its last refusal over HTTP/2](bugs/the-last-refusal-over-http2-was-lost.md)
- [The last acknowledged write went when the registry went back a moment](bugs/the-last-write-before-a-power-loss.md)
- [The `rollback` of 0.5.0 failed at new servers](bugs/the-old-rollback-failed-at-new-servers.md)
- [Replacing the only replica lost every later root](bugs/the-only-replica-was-replaced.md)
- [The order of two CAs' revocations decided whether one revived the other](bugs/the-order-of-two-revocations-decided.md)
- [The test of slow readers needed a fast machine](bugs/the-slow-readers-test-needed-a-fast-machine.md)
- [Three errors of the lab](bugs/three-errors-of-the-lab.md)
- [New admins' line travelled without its receipt](bugs/a-line-travelled-without-its-receipt.md)
- [Three known issues of access that are limits](bugs/three-limits-of-access.md)
- [Three more bugs where two interfaces meet on one secret](bugs/three-more-where-interfaces-meet.md)
- [Cluster time stopped for good after `time set`](bugs/time-stopped-after-a-correction.md)
- [The agent described a token with too few fields](bugs/token-lookup-lacked-fields.md)
- [A client told its time, and it was ignored](bugs/told-time-was-ignored.md)
- [After `root replace`, the command said to replace the root](bugs/told-to-replace-the-root-again.md)
- [A watch was too old although nodes remembered](bugs/too-old-although-a-node-remembers.md)
- [What a copy could not write stayed, uncounted](bugs/torn-copy-stays.md)
- [Nodes with torn logs waited for a block that needed their acks](bugs/torn-logs-wait-for-a-block.md)
- [Transit bound associated data where Vault does not](bugs/transit-bound-data-that-vault-does-not.md)
- [Transit dropped settings and contexts, and said 200](bugs/transit-drops-fields.md)
- [Transit went on publishing a disabled key](bugs/transit-published-a-disabled-key.md)
- [Transit took three fields in another sense than Vault](bugs/transit-took-fields-that-vault-refuses.md)
- [Transit's refusal of a passed-over field misled, or was missing](bugs/transits-refusals-misled-or-were-missing.md)
- [Versions that Vault had trimmed stayed in use without a word](bugs/trimmed-versions-stayed-in-use.md)
- [Nodes refused the registry's true disks](bugs/true-disks-were-not-believed.md)
- [A node that was turned away counted as one that agrees](bugs/turned-away-nodes-were-not-heard.md)
- [Two foundings began the same era](bugs/two-foundings-of-one-era.md)
- [Replicas diverged after two cold starts from the same disks](bugs/two-groups-of-one-number.md)
- [Two prefixes in one folder replaced each other's files](bugs/two-prefixes-one-folder.md)
- [Two recoveries gave out the same versions, or falling ones](bugs/two-recoveries-one-era.md)
- [Two renderers left a folder with some of its secrets](bugs/two-renderers.md)
- [Two replicas were replaced at once, and the registry lost its quorum](bugs/two-replacements-at-once.md)
- [Two secrets of one read came from two moments](bugs/two-secrets-of-two-moments.md)
- [Two services shared a note of what they were told](bugs/two-services-shared-a-note.md)
- [Files that a node could not read came back with their key](bugs/unread-files-came-back.md)
- [`audit unused` called a trail whole although a node was killed](bugs/unused-overlooked-a-killed-node.md)
- [A used proposal for a rotation said "Done" again](bugs/used-rotation-says-done.md)
- [Patches crowded each other out, and a refused encryption made a key](bugs/vault-small-faults.md)
- [A token that was asked for with limits had every right, for ever](bugs/vault-token-limits.md)
- [A change of metadata erased a secret that a wrong time had hidden](bugs/vault-write-erased-a-hidden-secret.md)
- [Vault's delete barred a first lifetime](bugs/vaults-delete-barred-a-lifetime.md)
- [Vault's larger ciphertexts never opened](bugs/vaults-large-ciphertexts-never-opened.md)
- [Transit heeded fields that Vault passes over](bugs/vaults-signatures-were-called-false.md)
- [A write of several secrets refused `X-Vault-Token`](bugs/vaults-token-could-not-write-several.md)
- [Versions that a setting or a stage had kept got a put refused](bugs/versions-that-others-had-asked-for-refused-a-put.md)
- [A volume that was mounted late lost the writes that followed](bugs/volume-mounted-late.md)
- [A watch that resumed from before a share didn't tell of it](bugs/watch-from-before-a-share.md)
- [A watch skipped its first changes after a lapsed lease](bugs/watch-skips.md)
- [A watch went on in another app](bugs/watch-went-on-in-another-app.md)
- [Three lost writes that no rule can prevent](bugs/what-no-roll-call-reaches.md)
- [A half-full disk with wide damage was never mended](bugs/widely-damaged-disk-never-heals.md)
- [A withdrawal said "Done" in vain, or cut off nodes that served](bugs/withdrawals-that-misfire.md)
- [A withdrawn proposal still gave away a root, a release or a backup](bugs/withdrawn-proposals.md)
- [A withdrawn recovery was carried out, and lost a write](bugs/withdrawn-recovery.md)
- [A replica whose proposal had been withdrawn could get a slot that no folder believed](bugs/withdrawn-replica-gets-a-slot.md)
- [The independent check excused too much, and once failed by chance](bugs/witness-excused-too-much.md)
- [A recovery went on without a node that it had itself turned away](bugs/witnesses-that-cannot-speak.md)
- [One lost value stopped disks that something else had filled](bugs/write-off-stops-full-disks.md)
- [A writer's wrong clock decided a lifetime](bugs/writers-clock-decided-a-lifetime.md)
- [Writes were dated after their answers, and `rollback` undid them](bugs/writes-dated-after-their-answers.md)
- [Writes whose bodies had no clear end were carried out](bugs/writes-without-a-clear-end.md)
- [A peer with a stopped clock vouched for an old anchor](bugs/a-stopped-clock-vouched-for-an-old-anchor.md)
- [A joiner withheld its acks, and said that it stored blocks](bugs/a-joiner-hid-that-it-withheld-acks.md)
- [Servers moved under the mount point of a detached volume](bugs/written-under-a-detached-volume.md)
- [What a wrong time had dated outlived `time set`](bugs/wrong-time-outlived-its-correction.md)
- [Before format 6, half an imported key was in use](bugs/half-a-key-before-format-6.md)
- [Admins had no proof that they had taken office](bugs/heirs-had-no-receipt.md)
- [A late Vault write undid what followed a repeat that looked different](bugs/a-repeat-was-built-from-another-read.md)
- [A late `cancel` undid transit's delete](bugs/a-late-cancel-undid-a-transit-delete.md)
- [A replica that was declared dead skipped the roll call](bugs/a-replica-declared-dead-skipped-the-roll.md)
- [Two disaster seeds that stay open](bugs/two-disaster-seeds-that-stay-open.md)
- [A call that the agent could not note entered the next app](bugs/an-unnoted-call-entered-the-next-app.md)
- [The agent's file of calls trusted its path](bugs/the-file-of-calls-trusted-its-path.md)
- [A third call let a late attempt in](bugs/a-third-call-let-a-late-attempt-in.md)
- [An import replaced a twin that was made here](bugs/an-import-replaced-a-twin.md)
- [A deleted secret hid its stages](bugs/a-deleted-secret-hid-its-stages.md)
- [Six lives of secrets that differed](bugs/six-lives-that-differed.md)
- [A bare destroy lost a secret's kind](bugs/a-bare-destroy-lost-the-kind.md)
- [`max_versions` showed 0 for a secret that kept two](bugs/max-versions-showed-0.md)
- [Vault clients with strict types could not log in](bugs/typed-vault-clients-lacked-fields.md)
- [The agent refused spellings that Vault takes](bugs/vault-spellings-were-refused.md)
- [The retries of two AWS SDKs applied twice](bugs/phps-retries-applied-twice.md)
- [Idle connections kept every new caller of an agent waiting](bugs/idle-connections-stopped-the-agent.md)
- [The agent's port queued only 128 connections](bugs/the-agents-port-queued-128.md)
- [An agent that had lost its socket passed its probes](bugs/the-agent-lost-its-socket.md)
- [A pid file from before a reboot got another process killed](bugs/a-stale-pid-file-killed-a-stranger.md)
- [The Kubernetes KMS guide's certificate ended unannounced](bugs/the-kms-guide-ended-in-90-days.md)
- [An issuer's key got "Done", and verified nothing](bugs/listed-keys-that-verified-nothing.md)
- [Tokens that called their algorithm Ed25519 were refused](bugs/ed25519-by-its-own-name.md)
- [A ballast with holes was trusted](bugs/a-hollow-ballast-was-trusted.md)
- [A disk without inodes stopped reads, with no warning](bugs/no-inodes-stopped-reads.md)
- [A client that reached only a balancer stalled at each planned stop](bugs/a-client-behind-a-balancer-stalled.md)
- [Three gaps at Vault's port](bugs/three-gaps-at-vaults-port.md)
- [Only a pong ended a refusal](bugs/only-a-pong-ended-a-refusal.md)
- [Where the time goes at full size](where-the-time-goes.md)
