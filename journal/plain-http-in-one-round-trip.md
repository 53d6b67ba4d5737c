# Plain HTTP in one round trip

**The problem.** Across regions a plain decryption, signature or HMAC took 142 to 172 ms, twice the library's. The node confirmed itself before it read the body, and again afterwards.
A write with `Kedge-Time` took two round trips too, and an encryption one, although the same header already spared derives their wait.

**Why there were two confirms.** The second is needed: an answer must rest on a confirm that began after the whole request had come. The first kept plaintext out of a revoked node.
But most clients send the body without waiting, and the host decides whether it arrives in the same read as the head. HTTP/2 reads it into memory regardless. So the first confirm protected only a client that sends `Expect: 100-continue`.

| Option for uses | Result |
|---|---|
| Skip the second confirm if the whole body was in the buffer when the first began | Python's `http.client` and others write the body apart from the head, so they would gain only by chance. It needs a new question to both HTTP versions' bodies |
| Let a `Kedge-Time` lease stand for the first confirm | Helps only clients that send it |
| **Confirm first only for a client that holds its body back** | One round trip for all others, with no new state |

**Encryptions and writes** with `Kedge-Time` use the lease that the node already keeps for the connection. It now also keeps the confirmed height, so a disabled key stops within a lease's life, as with the library.

| Rule | Why |
|---|---|
| An unstamped write still confirms | Nothing else shows that the sequencer has not been revoked |
| A leased write counts as one of the node's 4,096 leased keys, and so towards its app's rate of derives | It bounds what a frozen node takes from a client whose stamps stand still. Past that rate the write confirms, and is not refused |
| A write that the node's view would forbid confirms first | A role that was granted a moment ago worked before, and must still |
| A node that is cut off does not use the lease for writes | It says 503 at once, which leaves no doubt. Forwarded, the write would end in 504 |

**Price.** With `Kedge-Time`, an encryption may use a key for up to 10 s after it was disabled. That has an upgrade step.

**Measured** in confirms, by `a_plain_use_of_a_key_takes_one_confirm_and_a_stamped_encryption_none` and `a_stamped_write_needs_no_confirm_only_within_a_leases_time`: a use 2 to 1, a stamped encryption 1 to 0, a stamped write 1 to 0.
