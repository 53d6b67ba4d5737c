# Kubernetes' KMS provider

The protocol is three calls of gRPC, each with one message each way. `h2` and `prost` were in the workspace already, and the framing between them is five bytes and two trailers. tonic was not tried.
`h2` refuses a socket's path as `:authority`, which API servers sent until a change made for Kubernetes 1.32. So that is the oldest that can work.

| Question | Choice |
|---|---|
| A second level of keys in the agent | None. The API server already makes one data key for each `key_id`, so it calls a few times a minute |
| The `key_id` | It has the version's date beside its number. Otherwise a key that was destroyed and made again would keep its id, and the server would go on writing under a data key that nothing can unwrap |
| Encrypting under a lease | No. Just after a rotation it could use the older version, while the status names the newer |
| What `Status` tests | An encryption and its decryption. A role without `--decrypt` would otherwise work until the next restart |
| Which key decrypts | The one that the id names, so that the agent's key can be changed. Fixed associated data keeps the socket from opening the app's other ciphertexts |

In one run, set up as [for RSA](rsa.md#beside-vault) but with a new connection for each call, `Status` took a median of 1.3 ms and `Encrypt` 0.9.
