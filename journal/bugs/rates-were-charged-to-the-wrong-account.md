# Two kinds of request spent a rate that was not theirs

Both were found by a model, as a tester of 0.5.0.

**A revoked client spent its app's rate.** A connection chose its account at the handshake. So 60 refused reads of 1,000 names got the app's good clients 429 for five minutes.
Now a connection that has been denied once looks, before it pays, whether it is barred. Judging every request first would add a policy check to each read, so the first refused request of a connection still costs what it paid in advance.
The test is `leases::a_revoked_clients_open_connection_spends_nothing_of_its_apps_rate`.

**A write with `Kedge-Time` counted as a derive.** It takes one of the node's leased keys, which bounds what a frozen node accepts, and the one function for that also spent the derives' rate. The two are now apart.
The test is `leases::a_stamped_write_spends_none_of_the_derives_rate`.

## What a second tester found
What a first refused request pays in advance can be 1,000 derives. They are now refunded: `a_revoked_clients_batch_spends_nothing_of_its_apps_rate`.
