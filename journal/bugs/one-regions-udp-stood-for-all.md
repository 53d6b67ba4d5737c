# One node's UDP stood for every node's

**Found** by a model whose router passed UDP inside a region and not between regions. A crowd's clients got no spare abroad, and no key when their home froze. A new client whose seed was revoked exited with 5, although three nodes served.

**Cause.** One flag said that openings work. Once it was set, a spare's dial and a new client's further dials had no TCP behind them. A crowd's dial in a silence was hung up after 0.8 s, before TCP's turn at 1.6 s.

**Options.** TCP behind every opening would have a crowd dial its stalled nodes, which the flag was there to prevent. A flag for each region would miss one node with a closed port.

**Fix.** TCP is left out only if the client has a session in that region, and that node's last opening was not silent. A short dial to a node or region that has been silent races both ways. So do the dials of a new client that has been refused.

**Cost.** A crowd's client sends one request to connect behind each opening to a region in which it has no session, if that opening is silent for 1.6 s.

**Tests.** `fleet/fallback.rs` in the simulator. All four fail without the fix.
