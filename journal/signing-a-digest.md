# Signing a digest

cosign hashes a file itself and sends only the SHA-256: as `prehashed` to Vault, and as `DIGEST` to AWS. The agent refused both, and no message over 64 KiB could get a standard signature.

| Option | Verdict |
|---|---|
| A flag on each use | Not built. It changes a struct that every use encodes and that programs build |
| Two more operations | Chosen. Other uses keep their bytes |

A signature of a digest is a signature of its message, so it needs the same right and has the same audit record. That also keeps the trail readable by 0.4.0, even for a denial.
A node of 0.4.0 can't decode the request. So before format 5 the client refuses it, and so does a node, which might otherwise pass it to such a peer.

Only P-256 has it. Ed25519 hashes the message together with its key, so a digest can't stand for the message.
