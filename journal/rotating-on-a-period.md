# Rotating on a period

Vault's `auto_rotate_period` and AWS's `EnableKeyRotation` were refused, with the advice to run a job. That job needed `--manage`, which also destroys keys.

| Who rotates | Against |
|---|---|
| The agent | It needs the right to, one must always run, and several would race |
| The first use after the date | Uses are reads, often under a lease, and an idle signing key would never rotate |
| Any node, by forwarding a write | The sequencer would have to accept a caller that has no certificate |
| **The sequencer, in its sweep** | It can't spend seconds on generating an RSA key, so kinds with generated versions have no period |

The store's queues of lifetimes gained one for these dates, so finding what is due scans no keys. The sequencer makes up a write and decides it with the code for a client's. That keeps the reservation of the version's number, the quota, and the audit record in the same block. It checks again that the key is due once the reservation is anchored, since a client may have rotated it meanwhile.

Hosts can push cluster time ahead, and so cause early rotations, which lose nothing. Only a key's 1,001st version drops one, and for that the made-up write bears the last time that one of the app's own writers has told. A version that was made while the time was ahead delays the next by as much.

AWS counts the first period from the day that rotation is enabled, and Vault from the newest version. Kedge follows Vault, which needs no second date, and errs on the early side.

`--manage` still includes rotating, so existing roles keep working. Setting a period needs `--manage`, since a period can also be ended.
