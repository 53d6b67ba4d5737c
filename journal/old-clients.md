# Agents and libraries from before 0.6.0

**The problem.** Three [wrong answers](bugs/old-agents-writes-meant-two-things.md) came of taking writes from agents of 0.5.0, so those writes are now refused. That leaves their reads and derives.
Each release that serves them must keep their encodings and their habits. But a roll that stopped them would stop a fleet, with no warning.

So they go on at format 6, and end at the raise to format 7, which is the one step that the admins take on purpose. The raise has to know who would be stopped.

## How the raise learns of them
A library's TLS hello has named its format since 0.5.0. One that names none is older. Plain HTTP has no hello, and needs none: it has one meaning in every release.

| Option | Outcome |
|---|---|
| A new field in the nodes' reports, judged by the registry | It is needed at format 6, where a replica of 0.6.0 must read every report, and could not read that one |
| Hide it in a field that exists, such as the format in a ping's id | It names no app, and it is a new meaning in an old layout |
| A new message, only to replicas that read format 7 | Nodes would have to track each replica's release. Each replica would hold up to 5,000 apps for each node, and lose them at a restart. The way past a stray client would need a new order |
| **The command asks each node, as `app usage` does** | Chosen. Nothing is stored or replicated, and nothing is sent unless an admin asks |

The price is that the registry does not enforce it, and that the last signer's machine must reach the nodes' peer ports. It guards availability against a mistake, and admins at their threshold may stop any app anyway.

A node of 0.6.0 can't read the question. So the command first asks the registry whether it would refuse the raise. I took that answer to cover the servers' releases already. It did not: only the order itself was checked against them.
Now both are, so `proposal show` names a server that holds up a raise too.

## What counts as "still has"
A node keeps one entry for each app: its last old client, and when it was heard. It notes a handshake, a ping and a lease's renewal, which a running library makes every 2 to 4 s even if it is idle. A revoked client is not noted.

| Option | Outcome |
|---|---|
| Open connections | A library that uses datagrams needs none |
| Heard in the last minute, by each node's memory | A node that has just restarted knows of nobody. After a migration that is every node, and the raise follows within a second. A node that has just died takes its knowledge with it |
| The same, and wait until each node has run for a minute | It mends the first of those, and not the second |
| Heard in the last hour, to catch periodic jobs | An admin who has just upgraded the last agent would wait an hour, or learn to pass the flag each time |
| **Listen for 10 s from the start of the raise** | Chosen. No earlier knowledge is needed. If a node restarts or leaves meanwhile, it listens again, three times at most |

Ten seconds outlast a lease. A job that runs an old command now and then can fall between. `kedge format clients` shows each app's last old client since the nodes started, for that.

A stray client that never goes away is revoked, or its app is named in `--cut-off`. One flag for all apps would also stop those that the admin has not seen yet.

## The error afterwards
| Option | Outcome |
|---|---|
| Refuse the handshake | The client says that it can't connect |
| Refuse its lease as forbidden | By the code it shows at once, but it is what a revocation looks like, with an audit record for each retry, twice a second |
| **Give it leases and pongs, and refuse the rest as invalid** | Chosen. Every release passes that code and its text to its caller, and retries nothing |

## On the real programs
Agents of 0.4.0, 0.5.0 and 0.6.0 ran against a cluster of 0.6.0. It was stopped for 45 s and started as 0.7.0, and the raise was run at once, with the agents idle.

| Step | 0.4.0 and 0.5.0 | 0.6.0 |
|---|---|---|
| The raise | Refused after 10.1 s, with their app | |
| At format 6 | Reads and derives work. Writes get 400 and the advice, through the agent and the command | All works |
| After `--cut-off` | Each request gets 400 and the advice within 10 ms. So does a watch | All works |

An old agent still starts at format 7, since it gets its lease.

## What does not end
- During the roll, a node of 0.6.0 takes old clients' writes as before.
- A crowd of 0.4.0's clients keeps no pauses, whether it is served or refused. So that outage stays among the known issues.
