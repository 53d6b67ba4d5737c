# RSA and P-384

A payments platform's partners pin RSA keys, and its tokens are RS256. Options without a figure were weighed by reasoning, and not built.

## Who makes the key
A version was a seed, which the sequencer draws. Making an RSA key takes a median of 55 ms at 2,048 bits and 805 ms at 4,096, and every write of the cluster passes through the sequencer's one thread.

| Option | Verdict |
|---|---|
| Derive the primes from the seed | aws-lc can't, so it needs our own search, which could never change. Each node would repeat it after each restart |
| The client makes it, and imports it | The key has then been outside, and plain HTTP can't |
| A job at the sequencer | A failover loses it, and one node makes everyone's keys |
| The node that takes the write | Chosen |

The key travels beside the request, and is no part of its hash. As part of the action, a retry at a second node would have been refused as another request under the same id.
For a rotation the node first reads the key's kind, which costs every rotation a quorum check. If the key is made or replaced between that read and the write, the sequencer answers that it is missing, as it was during the request.

A generated version is as long as an imported one, so the length no longer marks an import. Only imports keep their whole hash, and that does.
P-384 could have had seeds, but describing 1,000 versions would then have multiplied on the curve 1,000 times. So it is generated too, and stored material has its public key.

## Signing and encrypting with one key
Vault's RSA keys do both. AWS's do one, and its clients read which. A label would have needed a read for each use, and would not have bound Kedge's own interface. So the kinds `oaep2048` and up never sign.
There is no decryption with PKCS#1 v1.5: its errors would let a role with `--decrypt` forge signatures.

The hash and the padding are a field of each use, which takes no bytes while it is unset. As operations, they would have been about 50.

## Vault's verification
Vault signs with the longest salt, and verifies any. aws-lc-rs must be told the length, so the agent tries the longest and then the hash's.
cosign signs with `pkcs1v15`, and verifies without naming an algorithm, which in Vault means PSS. The first run of its test failed on that. The agent now tries PKCS#1 v1.5 last, if the request names neither algorithm nor salt.
Whoever could make that signature could have made the other.

## Other apps
The existing helper for slow work takes one of an app's places and then one of all. With one place, an agent would have had one core. With many, another app waits behind them all.
Its deadline also covers the work, so under a steady flood each job would begin just before it expires.
Here an app has one turn, which it holds only while it waits for a thread.

`crates/agent/examples/slow_keys.rs`, in a release build: three nodes and three replicas on 8 cores, and the clients on 2 more. One app floods with RSA of 4,096 bits, while another asks for each of three things 100 times a second.
Each cell is the p99 and the longest of 600 waits, in ms, each the worst of three runs. None was refused.

| The flood | Derive | Read | RSA-2048 signature |
|---|---|---|---|
| None | 1.1, 1.6 | 3.3, 7.6 | 4.6, 16 |
| 2,000 callers sign | 6.1, 12 | 11, 36 | 20, 36 |
| 50 callers sign batches of 200 | 5.8, 36 | 10, 36 | 16, 36 |
| 50 callers make keys | 2.3, 15 | 6.1, 16 | 8.4, 31 |

An import's RSA keys were at first checked on the client thread, twice. They now take a turn too.

## Parsing a key once
At first each use parsed and checked its key. A node now keeps parsed keys under their secret bytes, and forgets all each second, which needs no rule for eviction or destruction.
The same example gave these medians of a lone signature through the library, in two runs before and one after. Other changes lay between the builds, so they are only a guide.

| | Before | After |
|---|---|---|
| 2,048 bits | 1.42 and 1.70 ms | 1.06 ms |
| 4,096 bits | 3.84 and 4.14 ms | 2.46 ms |
| Signatures a second in the flood | 1,490 and 1,510 | 2,310 |

## Beside Vault
One run of a Python client with one request in flight, against an agent with three nodes, and against Vault 2.0.1's development server, which has no disk and no peers. All shared 10 cores. Medians in ms, for 100 bytes and for 64 KiB:

| | Kedge | Vault |
|---|---|---|
| P-384: sign; verify | 1.7, 2.7; 1.4, 2.7 | 1.0, 3.1; 1.6, 3.4 |
| RSA-2048: sign; verify | 2.1, 2.7; 1.1, 1.4 | 1.5, 3.5; 0.5, 2.4 |
| RSA-4096: sign; verify | 3.7, 3.4; 0.8, 1.6 | 8.1, 10.6; 1.1, 3.1 |
| Encrypt and decrypt 32 bytes: RSA-2048; RSA-4096 | 0.3, 1.4; 0.4, 2.9 | 0.5, 1.6; 1.2, 8.9 |

With 32 callers, in three alternate runs, Kedge made 1,190 to 1,380 RSA-2048 signatures for each CPU-second of its agent, nodes and replicas. Vault made 610 to 640.

## One form for each key
aws-lc remembers whether an ECDSA key's file had its point, and whether that was compressed. Such a file of an imported key was refused as another key. The material is now built from the scalar alone.
