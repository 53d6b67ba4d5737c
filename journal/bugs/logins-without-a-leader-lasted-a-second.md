# Logins without a leader lasted a second

**How it showed.** A model tester killed the registry's leader while the other replicas' disks stalled, so that none was elected. Plain derives went on for 8 s, but after about one every login was refused, in six tries of six.

**Cause.** A node turns logins away once it is out of touch, so that their clients try elsewhere. Only the leader's answer ended that. My test of logins ran at the replica, and my tests of nodes had an election within the second.

**Fix.** A node that is about to lose touch asks for [stands](../checks-without-the-leader.md), and takes logins while they come. Being out of touch itself stays as it was, since it also makes the node doubt certificates that are about to end.
