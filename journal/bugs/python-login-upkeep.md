# Python's `Client.login` let its certificate and its nodes run out

**Found by** a model tester of the clients.

**How it showed.** A client that made its first request after the certificate's lifetime was refused for good. One whose
certificate an admin replaced went on with the old for weeks. One whose three nodes were replaced never found the new ones.

**Cause.** The renewing thread began with the first request, and looked at nothing until a renewal was due. Only the first login's
list of nodes was used, and only the first home was asked for a standby.

**Fix.** The thread starts with the client, and again in each forked child. Each second it compares the files that `kedge login`
names. A request with a certificate that has ended logs in first. Every login's nodes replace the given ones, and a client that no
node serves logs in again, at most every 4 to 8 s. A node that takes no connection goes last, and any node that answers names the
standby.

**Cost.** A `stat` of two or three files a second. During an outage each such client runs `kedge login` every few seconds. Python
3.12 warns of a fork in a process that has threads, now also before the first request.

**Test.** `python/tests/test_upkeep.py`.
