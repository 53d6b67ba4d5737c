# Clients and overload

Part of [the journal](../README.md), newest first. `journal/index.py` writes this page.

## Decisions
| Entry | Release | Status |
|---|---|---|
| [Derives that were held when their region went](../mistimed-spares.md) | 0.8.0 | current |
| [First keys while a region is down](../first-keys-while-a-region-is-down.md) | 0.8.0 | current |
| [A read's first hedge in a crowd](../a-reads-first-hedge.md) | 0.8.0 | current |
| [The floor of plain clients in a cut](../the-floor-of-plain-clients.md) | 0.7.0 | current |
| [Opening a session in datagrams](../opening-in-datagrams.md) | 0.7.0 | current |
| [Telling noise from a queue](../noise-and-queues.md) | 0.7.0 | current |
| [Pacing a crowd: every threshold](../evidence/datagrams-in-detail.md) | 0.7.0 | current |
| [A region goes](../a-region-goes.md) | 0.7.0 | current |
| [A login in an opening](../a-login-in-an-opening.md) | 0.7.0 | current |
| [The servers' links come first](../the-servers-links-come-first.md) | 0.5.0 | current |
| [The pace, measured apart from its design](../the-pace-measured-apart.md) | 0.5.0 | current |
| [Spacing a silent crowd](../spacing-a-silent-crowd.md) | 0.5.0 | current |
| [Sounding the network](../sounding-the-network.md) | 0.5.0 | current |
| [Servers set the pace](../servers-set-the-pace.md) | 0.5.0 | current |
| [One way to look up names, connect and listen](../one-way-to-connect.md) | 0.5.0 | current |
| [One table of retry scenarios for both clients](../one-table-of-retries.md) | 0.5.0 | current |
| [How clients come in](../how-clients-come-in.md) | 0.5.0 | current |
| [The clients tell their time with each read](../clients-tell-their-time.md) | 0.5.0 | current |
| [A toll for each packet](../a-toll-for-each-packet.md) | 0.5.0 | current |
| [A recipe that stays near](../a-recipe-that-stays-near.md) | 0.5.0 | current |
| [A client's clock vetoes, and never decides](../a-clients-clock-vetoes.md) | 0.5.0 | current |
| [Too many clients](../too-many-clients.md) | 0.3.0 | current |
| [Resumed TLS, which lost](../resumed-tls.md) | 0.3.0 | rejected |
| [Ending the feedback](../ending-the-feedback.md) | 0.3.0 | current |
| [Datagrams](../datagrams.md) | 0.3.0 | current |
| [Datagrams past a node's capacity](../datagrams-past-capacity.md) | 0.3.0 | current |
| [A whole Harborline on one machine](../a-whole-harborline.md) | 0.3.0 | current |
| [Retry-After, and long jobs under a rate](../a-wait-that-is-true.md) | 0.3.0 | current |
| [Clients without the library, when a region is cut off](../a-cut-or-an-election.md) | 0.3.0 | current |
| [The beacon](../the-beacon.md) | 0.2.0 | current |
| [Sharing a node between apps](../sharing-a-node.md) | 0.2.0 | current |
| [A crowd that redials](../a-crowd-that-redials.md) | 0.2.0 | current |
| [Storms from the library](../storms-from-the-library.md) | 0.1.0 | replaced by [Ending the feedback](../ending-the-feedback.md) |
| [Hedge and spread from the client](../hedge-and-spread-from-the-client.md) | 0.1.0 | current |
| [A new client's first answer](../a-new-clients-first-answer.md) | 0.1.0 | current |

## Bugs
| Entry | Release | Status |
|---|---|---|
| [Derives that were refused in a short stall were not called back](../bugs/refused-derives-were-not-called-back.md) | 0.8.0 | current |
| [Python stayed with a group that had lost its right](../bugs/python-never-chose-again.md) | 0.8.0 | current |
| [One node's UDP stood for every node's](../bugs/one-regions-udp-stood-for-all.md) | 0.8.0 | current |
| [After an outage, an agent with a good certificate answered 403](../bugs/forbidden-after-an-outage.md) | 0.8.0 | current |
| [Ended sessions' secrets stayed in a node's memory](../bugs/ended-sessions-stayed-in-memory.md) | 0.8.0 | current |
| [Replicas signed certificates that reached nobody](../bugs/certificates-for-nobody.md) | 0.8.0 | current |
| [A write that was never sent counted as in doubt](../bugs/an-unsent-write-was-in-doubt.md) | 0.8.0 | current |
| [A single derive ignored `Kedge-App`](../bugs/a-single-derive-ignored-kedge-app.md) | 0.8.0 | current |
| [A request right behind its finish got a reset](../bugs/a-request-right-behind-its-finish.md) | 0.8.0 | current |
| [A login's taps and dials called each other off](../bugs/a-logins-ways-called-each-other-off.md) | 0.8.0 | current |
| [In an election, a login went to a far or a dead replica](../bugs/a-login-went-to-a-dead-replica.md) | 0.8.0 | current |
| [A lease lapsed beside a node that served](../bugs/a-lease-lapsed-beside-a-fifth-node.md) | 0.8.0 | current |
| [A late pong passed for a cut, for a whole election](../bugs/a-late-pong-passed-for-a-cut.md) | 0.8.0 | current |
| [A held write undid what followed its repeat, without an agent](../bugs/a-held-write-undid-a-direct-clients-repeat.md) | 0.8.0 | current |
| [A client whose own nodes were silent waited for a stall to end](../bugs/a-client-waited-out-its-silent-nodes.md) | 0.8.0 | current |
| [Only a pong ended a refusal](../bugs/only-a-pong-ended-a-refusal.md) | 0.7.0 | current |
| [A young client held its requests when its region went](../bugs/a-young-client-without-a-refuge.md) | 0.7.0 | current |
| [A client that lagged took its region for lost](../bugs/a-lagging-client-hurried.md) | 0.7.0 | current |
| [A client that reached only a balancer stalled at each planned stop](../bugs/a-client-behind-a-balancer-stalled.md) | 0.7.0 | current |
| [Two kinds of request spent a rate that was not theirs](../bugs/rates-were-charged-to-the-wrong-account.md) | 0.6.0 | current |
| [Python took a cut answer for an empty secret](../bugs/python-took-a-cut-answer-for-a-value.md) | 0.6.0 | current |
| [Python failed a request with a certificate that no node had judged](../bugs/python-kept-an-unjudged-certificate.md) | 0.6.0 | current |
| [Python kept a certificate that ended during an outage](../bugs/python-kept-an-ended-certificate.md) | 0.6.0 | current |
| [Python gave up a good certificate for a refused one](../bugs/python-dropped-a-good-certificate.md) | 0.6.0 | current |
| [Python's later pages lost their request's id](../bugs/pages-lost-their-request-id.md) | 0.6.0 | current |
| [HTTP refused a large ciphertext from elsewhere](../bugs/http-refused-a-large-ciphertext.md) | 0.6.0 | current |
| [Hedges starved a narrow link](../bugs/hedges-starved-a-narrow-link.md) | 0.6.0 | current |
| [Forgotten connections stopped a client for 15 s](../bugs/forgotten-connections-stopped-a-client.md) | 0.6.0 | current |
| [A node that could not check certificates answered without the request's id](../bugs/an-unjudged-request-lost-its-id.md) | 0.6.0 | current |
| [Python's watch ended with its certificate](../bugs/a-watch-ended-with-its-certificate.md) | 0.6.0 | current |
| [A pong ended a client's back-off](../bugs/a-pong-ended-the-back-off.md) | 0.6.0 | current |
| [Python's long write never ended on a narrow link](../bugs/a-long-write-timed-out-in-python.md) | 0.6.0 | current |
| [A client went back to its former app](../bugs/a-client-went-back-to-its-former-app.md) | 0.6.0 | current |
| [A client told its time, and it was ignored](../bugs/told-time-was-ignored.md) | 0.5.0 | current |
| [The shipped HAProxy file cut writes at a planned stop](../bugs/the-balancer-cut-a-planned-stop.md) | 0.5.0 | current |
| [Spares kept new clients out](../bugs/spares-kept-new-clients-out.md) | 0.5.0 | current |
| [One app's queue halved every pause](../bugs/one-apps-queue-halved-every-pause.md) | 0.5.0 | current |
| [A lost renewal was forgotten while its call still waited](../bugs/a-lost-renewal-was-forgotten.md) | 0.5.0 | current |
| [A login waited half a second for a paused node](../bugs/a-login-waited-for-a-paused-node.md) | 0.5.0 | current |
| [A crowd from two dozen addresses passed the filter](../bugs/a-crowd-from-two-dozen-addresses.md) | 0.5.0 | current |
| [A client went on behind what it had seen](../bugs/a-client-went-on-behind-itself.md) | 0.5.0 | current |
| [Writes whose bodies had no clear end were carried out](../bugs/writes-without-a-clear-end.md) | 0.4.0 | current |
| [A cut-off node lost its last refusal over HTTP/2](../bugs/the-last-refusal-over-http2-was-lost.md) | 0.4.0 | current |
| [The shipped HAProxy file never failed over to another region](../bugs/the-balancer-never-went-abroad.md) | 0.4.0 | current |
| [Silent callers took every file of a server](../bugs/silent-callers-took-every-file.md) | 0.4.0 | current |
| [The quota's alert never fired for library clients](../bugs/quota-alert-never-fires.md) | 0.4.0 | current |
| [A Python client that only watched learnt of no other node](../bugs/python-watcher-had-no-standby.md) | 0.4.0 | current |
| [Python's watch needed the right to list, and a long read failed after `main`](../bugs/python-small-faults.md) | 0.4.0 | current |
| [One rate's 429 stopped all of Python's requests](../bugs/python-one-rate.md) | 0.4.0 | current |
| [Python's `Client.login` let its certificate and its nodes run out](../bugs/python-login-upkeep.md) | 0.4.0 | current |
| [Python's direct client kept its first certificate, and hid a refusal](../bugs/python-kept-its-first-certificate.md) | 0.4.0 | current |
| [After a fork, Python's `get` gave another secret's value](../bugs/python-fork.md) | 0.4.0 | current |
| [Python called an applied write invalid](../bugs/python-doubt.md) | 0.4.0 | current |
| [After a pause, plain clients stayed late for as long as their load lasted](../bugs/plain-crowd-stays-down.md) | 0.4.0 | current |
| [Far past capacity, one app's crowd cost other apps their sessions](../bugs/one-apps-crowd-costs-others-their-sessions.md) | 0.4.0 | current |
| [Older nodes name no app](../bugs/older-nodes-name-no-app.md) | 0.4.0 | current |
| [A client stayed on datagrams that could not carry its secrets](../bugs/long-secrets-stuck-on-datagrams.md) | 0.4.0 | current |
| [What the clients and tools still get wrong](../bugs/limits-of-the-tools.md) | 0.4.0 | current |
| [A late body got 400, which a client in doubt took as settled](../bugs/late-body-got-400.md) | 0.4.0 | current |
| [HTTP/1.1 went on after a framing error, and `x#old` erased `x`](../bugs/http1-goes-on-after-an-error.md) | 0.4.0 | current |
| [A new kind of frame was taken for the answer](../bugs/hints-taken-for-answers.md) | 0.4.0 | current |
| [A client with four silent links looked no further](../bugs/four-silent-links-ended-the-search.md) | 0.4.0 | current |
| [A node that was cut off stranded the clients of a new app](../bugs/cut-off-node-stranded-a-new-app.md) | 0.4.0 | current |
| [Library clients that were not answered sent more](../bugs/clients-that-are-not-answered-send-more.md) | 0.4.0 | current |
| [Small ways in which clients stuck](../bugs/clients-small-stalls.md) | 0.4.0 | current |
| [Five small oversights in the clients](../bugs/clients-small-oversights.md) | 0.4.0 | current |
| [Running clients lost their certificates](../bugs/clients-lost-their-certificates.md) | 0.4.0 | current |
| [A running client read behind its own write](../bugs/client-reads-behind-itself.md) | 0.4.0 | current |
| [Long answers were charged only once they were ready to send](../bugs/answers-were-charged-too-late.md) | 0.4.0 | current |
| [Nodes signed for callers who had gone](../bugs/abandoned-batches.md) | 0.4.0 | current |
| [A client without a lease yet read behind itself](../bugs/a-vouched-client-read-behind-itself.md) | 0.4.0 | current |
| [A shut HTTP/2 window had no timer](../bugs/a-shut-http2-window-had-no-timer.md) | 0.4.0 | current |
| [A session that was probed too soon was lost, and its client stayed on TLS](../bugs/a-session-probed-too-soon.md) | 0.4.0 | current |
| [A name's first address hid its second](../bugs/a-names-first-address-hid-its-second.md) | 0.4.0 | current |
| [A client stayed with nodes that had been revoked or removed](../bugs/a-client-stayed-with-revoked-nodes.md) | 0.4.0 | current |
