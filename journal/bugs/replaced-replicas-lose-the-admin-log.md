# Replacing the replicas in turn lost most of a long admin log

**Found by.** A model tester of the operator's tools.

**How it showed.** A script waited for `/readyz` and SAFE after each. Over half of the log's files were gone for good.

**Cause.** A new replica fetched ten files a second, and was ready long before it had them.

**Fix.** `/readyz` fails until it has each old file, or has asked for it thirty times. It fetches forty a second.

What stays: `status` does not show it, and `registry replace` does not wait for it.

**Cost.** After a restart, a replica is ready a second later for each 40,000 orders in the log. Not measured.

**Test.** `admin_log::a_new_replica_says_that_it_lacks_old_files_until_it_has_them_or_nobody_has`.
