# A keeper failed at real web servers

**Found by** a model tester that tried other systems' bug reports on 0.7.0. Another found the last row.

| How it showed | Cause | Fix |
|---|---|---|
| A name's first address dropped packets, and every fetch timed out | The HTTP library shares only its limit for connecting among addresses, and there was none | 6 s of the 10 are for connecting |
| A firewall answered 403 | No `User-Agent` | It names itself |
| A set with a byte-order mark was "not a JSON Web Key Set" | Only files were decoded | Both are |
| 21 keys with their chains were "too long", or ended in doubt | The whole text went into a message of 96 KiB | It fetches up to 1 MiB, sends no chains, and refuses what is still too long before sending |
| A key with `"use": ""` was left out unnamed | Every other `use` passed for encryption | Only `enc` and `x509-svid` are left out in silence |
| Five rotations put 6 MB into the admin log | Each record had all of the CA's mappings | From format 8 it has none |

**Cost.** None measured.

**Tests.** `a_keeper_takes_a_key_set_as_web_servers_give_it`, and for the log `a_keeper_stays_with_its_certifier_also_if_it_was_named_before_the_raise`. Also `an_address_that_drops_packets_leaves_time_for_the_next`.
