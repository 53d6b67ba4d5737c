# A crowd that redials

## Problem
3,600 plain clients each derive once a second from three nodes that share one core, and dial again after 250 ms without an
answer. After a pause of 1 s they never recovered. Handshakes were done oldest first, so each was for a caller that had gone.

## What was done
Percent of derives on time in each second after the pause. One run each, on a machine loaded to between 35 and 60.

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Newest first, and nothing for a caller that has hung up | 26 | 53 | 76 | 100 |
| And X25519 where it is offered | 4 | 60 | 100 | 100 |
| And new connections share their first round | 30 | 98 | 100 | 100 |

The first build also once stayed at 97% from 10 to 25 s after the pause.

A hello is read, which is cheap, and then waits at a door. The door lets one in each time that it comes to the front of the
handshakes' line, so handshakes that have begun, and news of hang-ups, come first. Newest first would starve a patient caller,
so one that is still there after 600 ms gets every fourth turn. Addresses take turns, since the app is not yet known.

A hang-up after the client's last flight is not taken as leaving: a client may send its request and then close its half.

## A wrong guess
The profile had P-384 at the top, and I took it for the CA's signature and began a cache of checked signatures. But every key
was P-256. rustls 0.23.49 picks the strongest group that both sides list, so a client without the post-quantum hybrid, such as
OpenSSL 3.0, was sent back for a second hello with P-384. That cost it a round trip too. The node now offers each client one
classical group, the cheapest that it lists, beside the hybrid.

## The floor
Recovery within a second is missed, by about one. Some 2,600 clients need a new handshake, the steady load takes 0.45 of the one
core, and the core is full for about 1.2 s. Not built: resumed sessions, which these clients don't use; and keeping waiting sockets
out of epoll, which would make a dead one cheaper, but hide who is patient.

On a quiet machine, with certificates' signatures remembered, two runs gave 0, 55, 99 and 2, 35, 99 percent. This crowd's OpenSSL offers P-384 first, so the node's handshakes with it are the dear kind. In a
profile of the first 1.3 s, on a busy machine, cryptography was only about a fifth. Most of the rest was the kernel taking in and closing callers who had given up.
