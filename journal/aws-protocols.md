# AWS's protocols in the agent

A platform whose services use AWS's SDKs could not move in without rewriting them, and Go, Java and Node had no client at all. So the agent now serves KMS and Secrets Manager.
The translation was small. The decisions were about where to keep what AWS has and Kedge lacked. The options below were weighed by reasoning; only the chosen ones were built.

## Stages
A rotation stores a value as `AWSPENDING`, tries it, and then moves `AWSCURRENT`. Kedge's current value is the newest revision, so a plain put would hand every other reader a password that does not work yet.

| Option | Verdict |
|---|---|
| Keep the pending value in the labels | A value of 64 KiB does not fit, and any read of the metadata would carry it, unaudited |
| Keep it in a second secret | It shows in listings and rendered folders, can fall outside a role's prefix, and takes two writes |
| Write the labels, then the value | No new format. But a crash or a rival between the two gives a version id to the wrong value |
| Give a record a pointer to its current revision | Every read, watch, rollback and backup would have to learn of it |
| One write that adds up to two values and the labels, in one block | Chosen, as `Revise::Amend`. The pending value goes under a copy of the current one, so no reader changes |

It costs three revisions for each rotation, one needless event for watchers, and format 5. Ten kept versions would then soon push out a staged one, so the write also names the revisions to spare.
Version ids and stages are in the labels, under the one name that neither Vault nor AWS allows: the empty one. Revisions from other interfaces get their ids from Kedge's versions.

## Aliases and HMAC keys
An alias kept as a secret would have let anyone who may write secrets redirect encryptions. So it is a record among the keys, with labels and no versions, under `--manage` and `--describe`.
A node could resolve it during a use, but its answer would have to name the key, in a message that 0.4.0 reads. So the agent resolves it, and reuses the result for a second.
Otherwise each encryption would add a read, which is about 0.5 ms on one machine and a round trip between regions.

Every kind of key already made HMACs. But a key that AWS calls `HMAC_256` must not encrypt, and checking a label would cost that same read. So it is a kind of its own.

## Retries
An SDK repeats a call after a 5xx, and `CreateKey` has no token. But the header `amz-sdk-invocation-id` stays the same across retries. Its hash with the body is the new key's name, and each change's idempotency key.

## Checks against the API models
Every answer that the tests' own boto3 clients get is checked against botocore's model: its fields, types, lengths and error's name. One test walks the models, and sends each field just outside its limits.
That found `TagResource` accepting a request with no `Tags`.

## moto's tests
The KMS and Secrets Manager tests of moto 5.2.7 ran unchanged in its server mode, in a network namespace with only loopback. A small plugin gave each test a new app and agent, in place of moto's reset,
and kept moto from replacing the credentials. The access key id was the account that the tests expect.

Of 471 tests, 35 skip themselves, **229 pass** and 207 fail. Of those that pass, 177 send the agent a request; the other 52 never reach it. The groups are model-labelled, each by a test's first failure, so one may hide another.

| Tests | Why they fail |
|---|---|
| 48 | RSA, P-384 or signing a digest, which named keys lacked |
| 17 | P-521, secp256k1, or HMACs other than SHA-256 |
| 40 | Policies and grants. Half are refused at a `CreateKey` with a `Policy` |
| 17 | Rotation by a schedule or a Lambda function |
| 16 | Multi-region keys, and replicas |
| 4 | A secret's `KmsKeyId`, the filter `owning-service`, and AWS's own aliases |
| 40 | They compare an error's message, and the agent has its own words |
| 5 | Another exception for bad input. One wants `AccessDeniedException` for a blob of another key, where the model has `IncorrectKeyException` |
| 6 | They expect the order of creation, or an order of stages |
| 3 | They compare a listed alias whole, and the agent adds the model's two dates |
| 3 | They tag a key that is pending deletion |
| 2 | An ARN with another account, which the agent repeats because the Encryption SDK compares ARNs |
| 2 | An alias that ends in a slash, which no name in Kedge may |
| 4 | One each: a second `DeleteSecret` succeeds, so that a retry does; a batch reports a secret without a value in `Errors`; moto's own way to choose an ARN; and one that varies between runs |

Two tests can vary. One wants a date no later than its own clock, and cluster time is in whole seconds and was once ahead. The other wants `IncludeSpace` to force a space, which it only allows.

The run found a wrong guess. The model calls the `description` filter a prefix match, and it was built so. But tests that moto marks as checked against AWS show that each word is matched alone, and that a capital starts a word.
It also found `MaxResults` accepted beside a list of ids. Those fixes, and AWS's words for a missing secret, took the count from 221.

## Time
`crates/agent/examples/aws_calls.rs`, at commit 7c03ddc8: a release build, three nodes on one idle machine of 32 cores, and one request in flight. Each figure is the range of three runs' medians, in µs.
Small is 32 bytes. Large is AWS's limit: 4 KiB, 1 KiB for random bytes and data keys, and 64 KiB for secrets.

| Call | Small | Of that, more than the library | Large | Of that, more than the library |
|---|---|---|---|---|
| `Encrypt`, by an alias | 282–300 | 183–191 | 328–338 | 194–214 |
| `Decrypt` | 691–740 | 132–172 | 706–816 | 158–214 |
| `ReEncrypt` | 678–778 | 147–162 | 678–840 | 147–211 |
| `GenerateDataKey` | 264–299 | 173–188 | 271–291 | |
| `GenerateRandom` | 143–167 | | 134–148 | |
| `GenerateMac` | 628–723 | 126–148 | 668–715 | 133–174 |
| `VerifyMac` | 1,209–1,306 | | 1,133–1,236 | |
| `Sign`, P-256 | 802–903 | 206–217 | 809–912 | 202–264 |
| `Verify` | 880–980 | | 886–960 | |
| `DescribeKey` | 647–753 | | 642–669 | |
| `UpdateKeyDescription` | 3,210–3,889 | | 3,748–4,214 | |
| `CreateKey`, `RotateKeyOnDemand` | 3,950–5,204 | | | |
| `ListKeys`, `ListAliases` | 719–885, 1,122–1,385 | | | |
| `GetSecretValue` | 644–672 | 140–175 | 879–1,075 | 215–259 |
| `PutSecretValue` | 2,715–3,044 | | 4,100–4,989 | |
| `DescribeSecret` | 626–638 | | 619–696 | |
| `BatchGetSecretValue`, of 20 | 850–933 | | 4,474–5,154 | |
| `ListSecrets`, of 100 | 3,871–4,120 | | 3,791–4,552 | |

The aim was to add under 200 µs to a symmetric call. Small ones meet it, and at 4 KiB one run in three is just over. `GenerateRandom` never leaves the agent, so the hop itself is most of it.
`VerifyMac` misses: AWS's MACs name no version, so it must read the key's versions before it checks.

The worst gap was `Sign` and `GenerateMac`, which first read the key's kind. Sending both requests at once took a small `GenerateMac` from 1,181–1,214 to the figure above, and `Sign` from 1,332–1,394, in alternate runs.
The price is that a request with the wrong algorithm is signed, and audited, before it is refused.

The other aim was twice Vault's operations for each CPU-second. These are three alternate runs of 2 s, with 32 connections and 32 bytes, on four cores of a busy machine. Vault 2.0.1 ran in development mode, in memory, with no TLS or audit.

| For each CPU-second | The agent alone | With all the cluster's servers | Vault's transit |
|---|---|---|---|
| Encrypt | 16,600–18,300 | 5,200–5,900 | 3,100–3,500 |
| Decrypt | 17,700–20,300 | 5,400–6,700 | 3,500–3,800 |

Counting every server, which is the fair measure, that is 1.4 to 1.9 times, and a miss. The Python caller reached only about 8,000 a second, and the servers' idle work is in the figure. It has not been profiled.
