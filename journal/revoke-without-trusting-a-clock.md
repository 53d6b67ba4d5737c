# Revoke without trusting a node's clock

## The problem

A revoked node must be out of service within 10 s. The usual tool is a lease that the node holds, but the node's host owns
its clock. It can stop that clock and block the registry, and the lease never runs out.

## Options

These were weighed on paper, before there was code.

| Option | A derive waits | A node that is frozen and cut off |
|---|---|---|
| The node times its own lease | About 1 ms | Never stops |
| The same, and it counts its answers | About 1 ms | Spends what is left of its count, whenever its host likes |
| The registry signs the time | About 1 ms | Stops only if the registry's clocks are honest and clients' clocks agree with them |
| The node asks the registry after each request arrives | 65 to 80 ms across three regions | Stops at once |
| The client times a lease over its own nonce | About 1 ms | Loses its clients, even if its enclave is broken |

Kedge uses the last two, so that neither kind of client is unsafe by default. A plain HTTP request pays for the round trip.
The library and the agent hold a lease. The count of answers stays, to bound what a revoked *client* gets from a frozen node.

A lease lasts 8 s. In a simulation of losing the best-placed region, renewing every 4 s let some lease lapse in 1.2% of
runs, and every 2 s in 0.04%. So it is 2 s, which is 20,000 renewals a second from 40,000 clients, and the registry signs one
Merkle root over many nonces.

## Wrong guesses on paper

- A signature over the epoch alone is not enough: a broken node could attach a false list of nodes to it. The list's hash is signed too.
- Confirming once, at the start of a state copy, would let gigabytes flow to a joiner that is revoked a moment later.
- With disk keys from the master secret alone, a broken node could read any later disk after its revocation.

## What building it showed

- **The lease is checked when an answer arrives**, and not only when its request is sent. Otherwise a host could hold an answer back.
- **The client's clock must count suspended time.** Rust's `Instant` does not on Linux, so a lease would outlive a suspended
  machine's sleep. The library reads `CLOCK_BOOTTIME`.
- **Each attempt at a renewal has its own nonce.** With one nonce for all, a renewal that succeeded in its third region would already be partly spent.
- **A lease can come through anyone.** It proves itself, so a client may ask a seed that it has no reason to trust yet. A
  node's certificate earns it only that; all else needs its key in the leased list.
- **Renewal doubles as an early warning.** A partitioned region goes on deriving for 8 s, but its renewals stall at once, and
  hedging them opens a connection to the next region before any derive needs it. With us-west cut off for 14 s, none of its
  clients' derives missed 250 ms in the last three runs of four. The first had one bad second, with its load generator short of CPU.
- **One signature a round saves the registry's time, but not the clients'.** I expected the many clients of one process to
  share most signatures, and cached the checked ones ("Check each lease signature once for all the clients of a process"). With
  3,000 clients in a process, checking took about 0.2 s of every 4 s with the cache and without. Rounds are presumably too
  frequent for two of them to share one. The cache is gone.
- **The memory of a registry's past ends with the client's process.** A restarted client can't tell that the registry went
  back. The nodes' disks are what guards against that.

`crates/client/tests/faults.rs` has the cases: a revoked node that answers on, a revoked seed, an answer held until after the
lease, replayed and forged leases, a false list, and a registry that went back.
