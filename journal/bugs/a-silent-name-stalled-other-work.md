# A name that did not resolve stalled a server's other work

**Found by** a model tester who read the code against its libraries' sources, and showed it with a name server that was silent for one region.

**How it showed.** A node whose own name and whose sources' names all resolved could not catch up for over 80 s, and writes stopped with it.

**Cause.** Tokio runs `getaddrinfo` on the runtime's blocking pool, and a time-out around it cancels nothing. Each dial, once a second, took
another thread for the resolver's 10 s. That pool, of as few as two threads, also reads the store for peers.

**Fix.** `net/src/names.rs` looks a name up on a thread of its own, one lookup at a time for each name. A failed or slow lookup means "unknown", so
the last good answer stands in after 0.5 s. That is safe, since a peer proves who it is in the handshake.

**Cost.** One short-lived thread for each dial by name. Not measured.

**Test.** `a_silent_name_takes_one_thread_of_its_own_and_keeps_its_last_address`, in that file.
