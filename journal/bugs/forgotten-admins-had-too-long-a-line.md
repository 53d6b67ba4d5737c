# Forgotten admins had too long a line to recover

**Found by** reading, in the fix for [two lists that grew](lists-that-grew-until-nobody-could-revoke.md). A case then showed it on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After 270 changes of two admins and a rollback of the replicas, `recover` said that the key was no admin's | A replica verified a caller's whole line at each call, so it took none of over 256 changes | It verifies only what goes beyond the lines that it has, and keeps that. The limit is gone |
| Change 331 of 64 admins, and every later command, said that the profile was over 1 MiB | Each command writes the whole line into the profile | A line of over 512 KiB is only in the logbook |
| Not reached before the profile failed: a recovery of over 1 MiB | It had its line twice, in the order and in the session | A request that has no room names its line by a hash. A replica that lacks that line is shown it in pieces of 256 KiB |

A fetched line and a node's note of its keys had limits of 512 KiB and 1 MiB, and now hold 16 MiB.

| Not taken | Because |
|---|---|
| Only the last set, with the registry's receipt | Former replicas have the root that signs receipts, so the line must go back to the trust root |
| Larger messages from strangers | A decoded message can take sixty times its bytes, and anyone can send one |
| Pieces kept for each link | Anyone can replay the public line, and push a true caller's out. Kept by their content, replays take no room |
| Refusing `admin set` at some length | It would stop the removal of an admin |

**What is left.** A server's new papers have the line twice, in a message of 512 KiB. Pieces would need the same store at the authority, which knows no replica, and in a node's registration. That is a known issue, with an expected failure. A replica also verifies a recovery's own line whole at each call, and must be shown a line within 5 s.

**Cost.** One field and two messages of format 8, used only for a line that fits no request. A replica keeps up to eight lines of heirs in memory.

**Tests.** `long_lines` among the registry's rules, and on request the case `forgotten_admins_recover_after_many_changes`.
