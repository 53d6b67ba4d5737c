# The fuzz targets, and their runs

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/evidence/testing.md) is the one that is kept up to date.

Each parser that Kedge has of its own has a target in `testing/fuzz`. On any input, a target must not panic, and must
use under 8 MiB plus 256 times the input's size.

```sh
./test -p kedge-fuzz    # every target, on 1,000 random changes to valid inputs
cargo install --locked cargo-fuzz
testing/fuzz/libfuzzer/run 60             # every target under libFuzzer, for 60 s each; or `testing/fuzz/libfuzzer/run 600 frames blocks`
```

An input that fails is saved in `testing/fuzz/libfuzzer/artifacts/TARGET`. Copy it to `testing/fuzz/found/TARGET`, and the tests run it
from then on.

## Targets

The counts are from one run of 150 s for each, at commit be9853c2, on a busy 32-core machine, with inputs of up to 16 KiB. It found no failure.
`messages`, `frames`, `datagrams`, `http_framing`, `http_head` and `audit` ran as long again at 6bc86ebe. The only failure was a wrong check in the target `audit`, which passes with that mended.

| Target | Input | Also checks | Inputs run |
|---|---|---|---|
| `messages` | Each kind of message between nodes, replicas, admins and the authority | What decodes encodes again to stable bytes | 1,848,000 |
| `blocks` | A block, and a body under its true hash | Rebuilding it gives the same effects | 3,468,000 |
| `frames` | The library's requests and replies | No lease verifies | 4,113,000 |
| `datagrams` | A session's datagrams, from a sender with its keys and from one without | None opens twice, and pieces are bounded | 3,120,000 |
| `opening` | An opening's datagrams, at a node and at a client | No address gets more bytes than it sent | Only briefly, in `./test` |
| `stranger` | A message to a running replica, from a process without a slot | It gets no keys, and the replica goes on answering quorum checks | 1,857,000 |
| `registry_log` | A replica's log file, which it then starts from |  | 217,000 |
| `witness` | A witness's file, its name, or a record and a request | The record never falls | Only the tests' |
| `http_framing` | What an HTTP/1.1 connection sends | It means the same however it is cut up | 2,071,000 |
| `http_head` | Method, target, conditions and other headers | A write that parses is within the limits, and a request's id comes back the same | 3,267,000 |
| `http_body` | The JSON of derives, a batch read, or a named key's change or uses |  | 1,815,000 |
| `client_uri` | A certificate's URI, and a mapping's pattern | The app is a whole segment of the URI | 5,122,000 |
| `aws_signature` | A request's head, with AWS's signature | None verifies | 3,157,000 |
| `aws_input` | The JSON of one of AWS's requests | What is read is within its limits | 3,984,000 |
| `aws_names` | A `CiphertextBlob`, a signature in ASN.1, an id or ARN, or a page's token | It is written back with the same meaning | 2,041,000 |
| `aws_versions` | A secret's labels | A new version that is accepted is stored and spared | 1,904,000 |
| `key_file` | An AES, HMAC or private key's file | What is accepted works as a key | 1,655,000 |
| `key_backup` | Vault's backup of a transit key | The same | 3,024,000 |
| `key_import` | An import as a node gets it, and a ciphertext for it | The same | 3,834,000 |
| `petition` | A login or renewal, sealed or not | Nothing is issued | 2,442,000 |
| `token` | A JWT | None verifies | 2,231,000 |
| `bearer_token` | A token for Vault's port | None verifies | Not in that run |
| `anchors` | A bundle of roots, or a key set |  | 2,173,000 |
| `segments` | Edits and splices to a store's segments and checkpoints | No read gives a wrong answer | 77,000 |
| `sealed_file` | A sealed file | Only what was sealed opens | 3,718,000 |
| `copy` | A state copy's request or reply | No read gives a wrong answer | 1,883,000 |
| `audit` | An audit file, and the records inside a batch | Only authentic records are read | 30,000 |
| `backup` | A backup's file | Only what was written is read | 1,068,000 |
| `profile` | A profile, or a credential's PEM | Saving and loading it changes nothing | 358,000 |
| `config` | A server's configuration, or a key file |  | 433,000 |
| `import` | A `.env` or JSON file, in UTF-8 or UTF-16 | JSON values agree with `serde_json` | 2,976,000 |
| `kubernetes_call` | A gRPC body, and its `key_id` | It is written back with the same meaning | 5,319,000 |
| `vault_mounts` | The agent's `--mount` options | Each path leads to its own mount | 608,000 |
| `vault_history` | A secret's metadata in Vault | It gives valid writes, which bring every version | 3,460,000 |
| `vault_document` | A stored value, and a Vault patch for it | The result reads back unchanged | 1,674,000 |
| `policy_file` | A policy file | It is written back with the same meaning | 2,836,000 |
| `workload` | A workload or a host list of the lab |  | 1,219,000 |

Five minutes find only shallow faults. No target reaches what lies under the cipher in a store's or a replica's files, since
a host can't write there. These have no target: a link's four-byte frame header and the badge in its certificate, the
command line's flags, the requests to the agent's Vault interface, Vault's answers to `kedge import`, and the Python package.
