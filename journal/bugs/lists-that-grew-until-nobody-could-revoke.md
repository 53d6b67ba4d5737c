# Two lists grew until nobody could revoke

**Found by** two model testers, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After 225 changes of 64 admins, every order said that no replica answered | Each request had every earlier set twice, in the order and in the session, and a replica drops one of over 1 MiB unread | An order goes without its line, unless it is a recovery or a raise. The session's is left out if it does not fit |
| After 270 changes of a key that certified for 14,000 apps, the view was 255 MiB, and every command failed | `--keep-clients` leaves an end for each app, and no limit counted those | Duties and those ends have one limit. It refuses only a new duty, and names the key to remove for good |

A registry never read an ordinary order's line, and reads a session's only if it has forgotten that admin. So the first fix needs no format, and works with replicas of 0.7.0.

| Not chosen | Why |
|---|---|
| Send only the changes that the replica lacks | It is the whole fix, but each paper, receipt and recovery proves its line from the trust root. That is a new format for all of them |
| Drop an end once it has passed | Cluster time that was ahead for a moment would cut those clients off for good |

**What is left.** Recoveries, servers' papers and admins' profiles still hold the whole line. That is a known issue, and was found only by reading.

**Cost.** The limit needs format 8. A job for 5,000 apps must have an old key removed after 100 changes.

**Tests.** `an_order_fits_its_message_however_often_the_admins_have_changed` and `the_ends_of_former_certifiers_stop_new_duties_until_one_is_removed_for_good`.
