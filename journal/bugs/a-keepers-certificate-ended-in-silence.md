# A keeper's certificate ended in silence

**Found by** two model testers on 0.7.0, each with a profile on a read-only volume, as a pod's Secret is.

**How it showed.** After the certificate's first lifetime the keeper looked well, and the next rotation shut out every login. From a timer, `publish` never renewed at all.

**Cause.** It renewed in a client that nothing used, and published with the file's certificate. It showed none of the library's warnings.

**Fix.** `publish` takes its certificate from that client, with `--follow` or without. It shows a renewal that fails or can't be saved, and warns when the end is near. Since it now publishes every 10 s, a dead certificate shows at once.

**Cost.** A keeper holds a client's connections, whatever its certificate. A restart after the file's certificate has ended still needs a new one, as for an agent.

**Test.** `a_keeper_that_cannot_save_its_renewals_puts_its_keys_back`.
