# Three gaps at Vault's port

A test with real servers found them minutes after the port was added. No release has them.

## A good request got 400
A request's head had been confirmed, and the confirm for its body failed. The socket reported a read error, the body's reader called that a malformed body, and the socket could still write. hvac got 8 and 13 such answers in six outages of two replicas. 400 tells a client not to try again.
My test of a failed confirm had sent the head and the body together.

Answering 503 would need each reader to tell this error from others. Instead a socket that has dropped bytes writes nothing more, so the node hangs up, as it does before a head.

## A restore brought back a mount
It kept a later closing of the port, but not its narrower terms. It now keeps the shorter lifetime and the mounts that both have, and lists what it left out. A mount whose folder has changed is left out whole, and `vault open` sets it again.

## `revoke-self` is answered from memory
It has [a page of its own](an-ended-token-came-back.md).
