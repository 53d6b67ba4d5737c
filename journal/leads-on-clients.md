# The leads on clients, caches, watches and folders

Model testers left these as suspicions. A model then took each in turn. "Read" means that the verdict rests on the code or the manual, with no run.

## Shown, and fixed
| Lead | |
|---|---|
| A service that writes its pid file late misses a change | [Its file](bugs/a-starting-service-missed-its-signal.md) |
| An agent that restarts while its notice fails is ready | [Its file](bugs/a-restart-made-an-agent-ready.md) |
| Cached answers ignore `Kedge-App` | [Its file](bugs/a-cached-answer-ignored-its-app.md) |
| An alias call's retry reports a failure | [Its file](bugs/an-alias-retry-reported-a-failure.md) |
| `publish --follow` after an unknown outcome | [Its file](bugs/a-keeper-left-a-failed-file-in-force.md) |
| A 503 without its request's id | [Its file](bugs/an-unjudged-request-lost-its-id.md) |
| The retry of a stage's removal reports a failure | [Its file](bugs/a-stages-removal-failed-at-its-retry.md) |
| Python's watch ends with its certificate | [Its file](bugs/a-watch-ended-with-its-certificate.md) |
| A renewal overwrites a new credential | [Its file](bugs/a-renewal-overwrote-a-new-credential.md) |

## Ruled out
| Lead | Why |
|---|---|
| An SDK's retry of `CancelKeyDeletion` reports a failure | Run: its idempotency key gives it the first answer, at format 6. Before the raise it reads first, and can be refused |
| Python gives TCP and TLS the remaining time-out each | Read: `connect` leaves the socket only what is left, and that bounds the whole handshake |
| A slow beacon leaves Python only its profile's seeds | Read: true of one login. Nodes then name others in `Link`, and if none serves it logs in again within 8 s |
| One hang in a run of batches | Not reproduced. It left no stack, five more runs had none, and its tester suspected its own script |
| Twelve wrong `Server-Timing` headers | Not reproduced in eight more rounds, and the figures are lost. The header decides nothing |
| A rendered file outlasts its lifetime, with a ready agent, while only writes stop | Run: with two of three key nodes paused, the agent was not ready within 2 s, and before the lifetime's end. A node serves no read or heartbeat once no blocks are stored. Only expiries that wait for their turn are late, as time.md says |
| The same while cluster time lags | The watch is vetoed: `an_agent_is_not_ready_while_its_clock_alone_has_ended_a_files_lifetime` |
| `a` and `a/b` freeze a folder | Fixed before: `test_a_name_that_cannot_be_a_file_holds_back_nothing_and_is_reported` |
| One write that spans two folders can run `--on-change` with one of them old | Read: true, and the second folder runs it again. Two renames can't be one, and the manual promises a snapshot for each folder |
| A render removes files that `--on-change` put in a subfolder | Read: that subfolder is inside a version, which any change replaces |
| An agent is ready during the 60 s of a hanging `--on-change` | Read: true, and it is not ready after them. Counting a slow command as a failed one would take a whole fleet out at each rotation |
| A read's last step audits a failed get for each deleted name | Read: its answer does tell the client that those are gone |
| `exec --prefix ''` also takes a shared secret that `--secret` names | Read: it is one more variable for a secret that the command line gave that process |

## True by reading, and left
| Lead | Why it stays |
|---|---|
| The library does not reload a `[login]` profile | It reads the token anew at each login, and only that changes by itself. clients.md now says so |
| `Client.login` takes a new certificate untried | The registry has just issued it, unless somebody has replaced the profile's. If that one is refused, `Forbidden` is true, and a mended file is taken within a second |
| Clients of 0.4.0 show a part of a write | They don't send a read's last step, and no page tells a node which read it belongs to |
| A plain watch reports expiries late if its node's timer is slowed | Such a stream has no way to tell its time again. It is in time.md's limits |
| A request that waits for a login can take twice its time-out | It costs time, and no wrong answer. One time-out for both would fail requests that now succeed |
| A dead first name server times out a client's first requests | The system's resolver takes those 5 s. clients.md has the remedy |
| A client can lack a spare for 48 s, or return 30 s late | Each is the price of a fix for crowds: [spares](bugs/spares-kept-new-clients-out.md), [soundings](sounding-the-network.md) |
| Python's threads wait a second or two while a new certificate is tried at a silent node | The old one may have ended, so they have nothing else to use |

## Clients that stay out although they lost nothing
This is still a known issue. A recovery vouches for a client by [its branch](bugs/a-client-went-on-behind-itself.md), and here nobody remembers that one.

A part of a fix was built. Versions leap, so one number names one write on any branch, and `vouches_for` could let on a client whose version equals any in `kept`. That covers one that has watched or listed since the last write.
The known issue's script then passed, and so did all the others in `scripts/clients.rs`. It was left out, since it loosens a rule of safety, and there was no time for the disasters' seeds or a second reader.

It would not cover a lower version, which could be a kept write, or one of a lost branch that a kept branch has leapt over. The view holds the same in both cases. Telling them apart takes a list of all leaps in the data.
