# Far past capacity, one app's crowd cost other apps their sessions

**Found by** a model tester, from the project's own records.

**How it showed.** Once more datagrams came than a node could even read, it ignored a random part of its sessions, also those of apps that ask little. A flood of junk did the same to every app.

**Cause.** The sieve runs in the kernel, which sees only a session's id. Both ends export that from TLS, so it says nothing of the app.

**Options.**

| Design | What it takes |
|---|---|
| Put the app in the id | A new kind of session, which earlier clients lack. Anyone could also aim junk at a modest app's ids |
| End modest apps' sessions, so that they go on in streams | Handshakes, just when the node has no time for them |
| **List modest apps' sessions in the kernel's filter** | Chosen. The node counts each session's datagrams, and rebuilds the list while it is overloaded |

**Fix.** While a node sifts, it adds up twice a second what each app's sessions send. Junk counts as one more app. From the least app upwards, it spares all sessions of those that ask for less than an equal part of what it hears.
The spared get half of that at most, so the sieve can still keep the queue short. An ignored session keeps its last rate, or a few sessions that flood would be spared again as soon as they were shut out.

**What is left.** The list has 960 sessions, so that two filters fit the 20 KiB that older kernels allow a socket. An app that does not fit is sifted as before. Harborline has about 2,700 sessions at a node, over all its apps.
And once the network's own work fills the machine, [no sieve helps](clients-that-are-not-answered-send-more.md).

**Cost.** A counter for each session. While a node sifts, a walk over its sessions twice a second, and about 50 more comparisons in the kernel for each dropped datagram. Not timed. No new format.

**Test.** `past_capacity_a_modest_apps_sessions_are_all_heard` and the known issue beside it in `core/src/frames/datagram/sieve.rs`; the rules in `sieve/spared.rs`; `the_kernel_drops_just_what_the_sieve_would`, with a full list.
