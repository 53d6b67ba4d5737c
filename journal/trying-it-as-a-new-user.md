# Trying it as a new user

Someone who had read none of the code followed the README and docs/ outside the checkout, and only then opened the source.
The install guide ran as printed in a network namespace with its own host names. A script stood in for `ssh` and systemd,
and gave each server its own loopback address. So the unit passed `systemd-analyze verify`, but never ran under systemd.

## What held
- `cargo install --git`, the archive and the wheel each did the main job.
- 38 awkward names went in through the command, the agent, HTTP, `hvac` and Vault's command, and came out through the
  first four. The one difference was a trailing space that did not survive Vault's command; `hvac` kept it.
- Profiles, PEM files, a CSR, a server's TOML, `.env` and JSON all read the same with CRLF, a BOM or indentation.
- A rolling upgrade of 15 servers, its rollback, and `kill -9` of six nodes in turn: 435 writes and 435 derives from one
  serial client, none failed, and a watch saw each write once. An upgrade to a debug build 25 minutes newer missed none
  of 169. `kedge dev` opened one folder with three builds, older to newer and back.
- An import killed after 9,116 of 200,000 secrets did the rest when run again.
- HTML in the map's data stayed text. Regions, apps and addresses refuse such characters before that.

## Silent connections
Each port got 6,000 sockets, half silent and half stopped 15 KB into a first message. The TLS ports already dropped the
oldest handshake. The two plain listeners took a semaphore *before* accepting, so the bound that protected their memory
was also the way to shut them.

| Port | A real request meanwhile, before | After | Resident, MB |
|---|---|---|---|
| Authority, replica | Not measured | Answered; a node rebooted | 20-29 to 62-69 |
| Key node, client and peer at once | Client port answered | Answered | 41 to 124 |
| Metrics | No answer in 5 s | Under 0.1 s | No rise |
| Agent | No answer in 5 s | Under 0.1 s | 21 to 202 |

The metrics port mattered most: the guide has the load balancer probe `/readyz`, so 128 idle sockets on each node would have
taken a healthy cluster out of service. A shorter time-out only changes how many sockets that takes. Both listeners now
share `Places`, in which the oldest stranger gives way. The agent closes one only when it is full, because a service may
open a thousand connections before it sends on any; a connection that has shown the token is never displaced.

## "Done" that did nothing
`node revoke` refused a mistyped id. Its siblings did not: a random issuer key, a random measurement, and an instance with a
line break in it each printed `Done`. Now they refuse, with `--unlisted` for a deliberate ban. An executable's path needs no
flag, since it is measured and not typed. A misspelt but well-formed instance still can't be caught: certificates are issued
offline, so the registry has no list. The runbook says to check it against the audit trail.

## Advice at the wrong moment
Following `kedge status` literally found two dead ends. With no quorum it offered `registry replace`, which needs one. With
one node down it said to spread the nodes over three regions, where they already were. The map also left out exactly the
replicas that were down, since only a running one says its region.

## A trap that only the order of the steps showed
After the admins were replaced, a rolling upgrade restarted an autoscaled node. It left, as it should, and its old issuer no
longer admitted it. `status --wait` said `SAFE`, truthfully, so a script would go on to shed every such node down to the
minimum. Making `--wait` fail on a rejected outsider would let any stranger block upgrades, and would still race with the
node's first registration. The guide now waits for the restarted server's own `/readyz`, which also covers authorities.

## Smaller things
- A signer of `ca add` was shown a Rust structure, and a signer of `app create` was not shown the quota.
- Usage errors ignored `--json`, and passed an argument's control characters through.
- A JSON body with a BOM got "expected value at line 1 column 1".
- `cargo install --git` ignores the checkout's `.cargo/config.toml`, so AWS-LC gathers timing jitter: 75 ms a command
  against 26, on a busy machine. AWS-LC's crate has no feature for that, so the guide sets the variable.
- The archive's docs linked to examples and a Python package that it lacked.

## Left as it is
A `put` during an outage can exit with "may have been applied" though the reason it quotes is a refusal. The library says
so whenever an attempt is open at its deadline or was ever in doubt. That is cautious, not wrong.

## Wrong guesses
- `status --wait` seemed to burn 150 s of processor time. The shell had counted a background load that ended meanwhile,
  which also showed that the first rollback had run with no load, so it was repeated.
- The servers' own TLS ports seemed locked too. The probe, `openssl s_client`, fails on them when they are idle as well.
