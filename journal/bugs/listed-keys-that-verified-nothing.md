# An issuer's key got "Done", and verified nothing

**Found by** a model tester, who read the key sets' code beside `jsonwebtoken` and what real issuers publish.

**How it showed.** A keeper published its issuer's next key, whose `x` had 31 bytes. Some issuers write one key in 128 so, and others add a byte for the sign. Once the issuer signed with it, nobody could log in.

**Cause.** The library joins the coordinates as they come, and makes a key of any bytes. Nothing tried a key before it was listed. RSA's leading zero had been mended by itself, and not the kind.

**Fix.** A key is brought to its usual spelling, and is then parsed by the code that will verify with it.

| In the file | Now |
|---|---|
| Coordinates of another length, padded or plain base64, fields that are `null` | It works, and is the same key as in its usual spelling |
| A point that is not on its curve, an even modulus or exponent, a short Ed25519 key | The file is refused, with the key's name |
| Another curve, under 2,048 bits, or an `alg` that the key can't make | Left out, and the command names it. If none is left, the file is refused |
| A root whose key no node can use, such as RSA of 1,024 bits or secp256k1 | Likewise, and `ca add` of that one root is refused |

**Why not refuse every such file.** Real sets have keys of other kinds beside the one in use. A keeper whose every publication failed could not withdraw a stolen key.

**Why when it is listed, and not at each login.** The stored key is then one that 0.6.0's replicas can use too, and a key's id does not depend on its spelling. The price is that a bad key which is listed already must be published again.
A modulus keeps its leading zero, since such keys work, and their clients' certificates name their id.

**Test.** `crates/server/tests/issuers.rs`.
