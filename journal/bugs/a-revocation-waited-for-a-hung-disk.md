# Revoking a node froze servers whose disks hung

**Found by** a model tester, on real processes.

**How it showed.** Four key nodes whose syncs hung went on deriving, as promised. An admin then revoked a fifth, and all four stopped until their disks were back. With replicas whose syncs took 1 s, the same order failed 61 of 159 plain derives.

**Cause.** Each server notes in its folder who has left the registry or been banned. It wrote those two files, with four syncs, on its protocol's thread.

**Fix.** A thread of its own writes them, the newest copy if several wait. The protocol waits for it for 100 ms at most, so on a disk that works the files are there as early as before.

**What it may forget.** A server that is killed while its disk hangs has not noted the order. It could not have before either, and notes it again from its first view.

**Cost.** One or two idle threads. On a slow disk each such order holds a server up for 100 ms. No new format.

**Test.** `a_server_goes_on_while_its_folder_hangs…` in `server/src/genesis.rs`, and the tester's script.
