# The cost of a plain derive, and the library's transport

## Problem
A derive over HTTP/1.1 took 35 µs of CPU, and 19 in a bare hyper server. The client threads took 27 of those, and confirm
rounds on the protocol threads and in the registry 9. Waking an idle thread is dear in a virtual machine: it was about a
quarter of the client threads' time. Otherwise the profile is flat. Sixteen times Vault would be 13 µs, less than the bare
server, of whose time 60% is the kernel's.

## Options
Each row adds to the one above. Thousands per CPU-second of all servers; three alternating runs of 2 s on an idle machine.

| | 256 connections | 2,048 |
|---|---|---|
| Before | 31.9, 30.3, 29.5 | 40.4, 37.7, 40.9 |
| "Ask only the last quorum when confirm rounds come quickly" | 32.7, 30.9, 31.9 | 48.0, 39.3, 40.1 |
| "Hold a confirm round while its thread has a backlog" | 32.4, 33.6, 31.9 | 51.0, 43.6, 39.3 |
| "Try answering plain derives without hyper" | 36.3, 36.6, 37.1 | 43.3, 45.6, 52.8 |
| The bare server | 63.7, 48.8, 51.9 | 58.0, 54.3, 53.2 |

The first two are kept, since they only leave messages out. Their gain is near the noise, and the last comparison with
`first-working` could not see it for derives. Reads, with five replicas, went from 78 to 92 thousand per CPU-second.

The shortcut was removed. It gains 13% at 256 connections and still reaches only 70% of bare. It is a second HTTP parser
in front of secrets, and a connection loses it at its first other request, so a benchmark would gain more than a user.

Spacing rounds while cores are idle was not built: it would improve this figure by making requests wait.

## The transport
The way to avoid these costs is the library's: a lease in place of the round, and many requests in each system call.

| Thousands per CPU-second | Kedge | Bare, with no confirm |
|---|---|---|
| HTTP/1.1, 2,048 connections | 35 | 49 |
| HTTP/2, 24 connections of 64 streams | 87 | 159 |
| Frames, 24 clients of 64 in flight | 1,029 | |

Kedge's HTTP rows wait for a confirm and its frames do not, so the bare column is the fair ceiling for a leased library on
hyper. Frames are six times better than that, and stay. The threading is in [the client port](the-client-port.md).
