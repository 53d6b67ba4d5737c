# The journal

One file for each design decision: the problem, the options with their numbers, and the wrong guesses. Within a subject, later files build on or replace earlier ones.

## Foundations
- [Anchor the data in the registry](anchor-the-data-in-the-registry.md)
- [What similar systems teach](what-similar-systems-teach.md)
- [The first working version](first-working.md)
- [Changing a format](changing-a-format.md)
- [Share a thread between a protocol and its links](share-a-thread-between-protocol-and-links.md)
- [The layout](the-layout.md)

## The registry
- [Take Raft's core from a library, and nothing around it](raft-library.md)
- [Restart the registry from untrusted disks](restart-the-registry-from-untrusted-disks.md)
- [A region, and then a replica](a-region-and-then-a-replica.md)
- [Losing the leader's region](losing-the-leaders-region.md)
- [When to end a term](ending-a-term.md)
- [Back from an outage](back-from-an-outage.md)
- [Links that keep breaking](links-that-keep-breaking.md)
- [Time that hosts control](time-that-hosts-control.md)
- [One genesis, even after a restore](one-genesis.md)
- [Rebuilding the registry from the key nodes](recover.md)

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

## Storage and catching up
- [The storage engine](storage-engine.md)
- [A large store: opening it, and its memory](a-large-store.md)
- [Copying the state](state-copy.md)
- [Catching up by bytes](catch-up.md)
- [The join window](join-window.md)
- [Full disks](full-disks.md)
- [When every store is damaged](pooling-damaged-stores.md)
- [Derives before the data](derives-before-the-data.md)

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

## A request's cost
- [The client port's threads, rounds and overload](the-client-port.md)
- [One confirm round for all client threads](one-round-for-all-threads.md)
- [The cost of a plain derive, and the library's transport](the-cost-of-a-plain-derive.md)
- [Plain derives without hyper's server](plain-derives-without-hyper.md)
- [The cost of a derive through the agent](the-cost-of-the-agent.md)
- [HTTP/2's late bodies, the agent's wake-ups, and long reads](wake-ups-and-late-bodies.md)
- [A lease for plain clients](a-lease-for-plain-clients.md)
- [One caller through each interface](one-caller-through-each-interface.md)

## Identity and rights
- [Who a client is](who-a-client-is.md)
- [Logging in](logging-in.md)
- [Roles in the certificate, and shares as a folder](roles-and-shares.md)
- [Revoke without trusting a node's clock](revoke-without-trusting-a-clock.md)
- [Revoking clients at no cost to the others](revoking-without-a-new-term.md)
- [One admin cuts off, and the threshold destroys](one-admin-cuts-off.md)
- [One path for every admin change](one-path-for-admin-changes.md)

## Keys and secrets
- [Making the threshold guard the keys, and not only the rules](custody.md)
- [Replacing the registry's root](replacing-the-root.md)
- [Backups that only m of n can open](backups.md)
- [Rotating the master secret](rotation.md)
- [Named keys](named-keys.md)
- [A history for each secret](a-history-for-each-secret.md)
- [Writers, ten versions, and a rollback](history-for-everyone.md)
- [An audit trail that its host can neither read nor cut](audit-trail.md)

## Using and running it
- [Trying it as a new user](trying-it-as-a-new-user.md)
- [Files that are not what they seem](files-that-are-not-what-they-seem.md)
- [A name means one secret, and a test that finds where features meet](a-name-means-one-secret.md)
- [Names that set variables](names-that-set-variables.md)
- [Ports for a development cluster](ports-for-a-development-cluster.md)
- [A verdict that follows what clients see](what-clients-see.md)

## Testing
- [Hostile hosts around an unmodified binary](hostile-hosts.md)
- [Fault tests on real processes](fault-tests-on-real-processes.md)
- [What the simulator found](what-the-simulator-found.md)
- [What the models found](what-the-models-found.md)
- [Which checks can fail](which-checks-can-fail.md)
- [An independent check](an-independent-check.md)
- [Read the code against what it relies on](reading-against-the-sources.md)

## Measuring
- [An honest measure](an-honest-measure.md)
- [Library derives had not become dearer: the benchmark had changed](the-benchmark-had-changed.md)
- [Running at scale](running-at-scale.md)
- [Measuring the shocks](measuring-the-shocks.md)
- [The comparison, before and at the release](figures-before-the-release.md)
- [The figures of 0.1.0](figures-of-0.1.0.md)
- [The figures of 0.2.0](figures-of-0.2.0.md)
- [The scale of 0.2.0](scale-of-0.2.0.md)
- [What real machines showed of 0.3.0](on-real-machines.md)
- [The figures midway to 0.3.0](figures-midway-to-0.3.0.md)
