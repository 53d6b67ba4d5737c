# A replica that restarted while another of three was down stopped the registry

**Found by** a model tester, from the project's own records.

**How it showed.** One replica of three was down. A second was restarted, as for an upgrade. Two of three ran, and the registry had no quorum until the first returned or the admins ran `recover --dead`.

**Cause.** A process's vote dies with it, and a new process gets its slot's vote only by a commit. A cold start needs every slot.

**Fix, for a stop in good order.** From format 4, a replica that is stopping says so. If the third is silent, the leader makes itself the only voter before the other goes. The rules of [a shrunk group of five](../a-region-and-then-a-replica.md) then hold: a commit needs two slots' disks and a confirm two slots' answers, and any process will do as the second if it has promised no later group.
The restarted one is a guest at once, and soon votes again, so the two can be restarted in turn. The model `shrunk/one-of-three` finds it safe with three boots, any of which may be a clone or a rollback of one slot.

That entry said that three slots can't shrink, since the one voter's restart would be fatal. For a planned stop that is no price: the other process is going anyway, so every quorum that was left included that voter.

**A crash stays fatal, and must.** Call the lost slot C, and let B crash and restart as B′. A sees exactly the same if B's host has cloned it, and cut the first B and C off from A.
- B and C must be a quorum, or the loss of A alone would stop the registry. They can't know whether A had already missed C.
- So A and B′ can't be one, or both sides would commit. `kedge-models RestartedHaveNoSay --steps` finds that split in four steps, with one cloned slot.

Only a commit made beforehand can take the say from B and C. It must then name one survivor whom every quorum includes, since the pairs A with B′, and A′ with B, have no process in common. So at best one of the two crashes could be survived.
Doing that for a follower's crash was not built. While C is down, the one voter could not hand over or be replaced without first sharing its vote, and a cut that moves would stop the registry.

Key nodes can't settle it either, unless every confirm waits for a majority of them: the same entry has that model. The same argument holds for a crash of a third of five, in the 10 s before two silent ones are demoted.

**The first fix had four gaps.** In each, the planned restart ended the quorum as before. A model tester found the first two on real processes.
- If the survivor's links to both others had just broken, it was unfit to lead for 10 s, so a stopping leader handed over to nobody. It now hands over to an unfit voter if there is no other.
- [A promise from a cold start that was called off](a-promise-that-was-called-off.md) kept the restarted replica from counting.
- A third replica whose disk hung still answered, and so passed for enough. Now one that is unfit to lead counts as lost for a planned stop. It gets its vote back as soon as it has stored its own demotion, which one with only a frozen clock or broken links does at once.
- A replica that hung less than 500 ms before the stop still passed for running, so the stopping one went at once. It now waits until each other voter has answered a ping from after the signal, or has fallen silent.
  That holds for five slots too. While it is needed it waits up to 6 s, not 2: one run of the tester's script on a machine at load 500 lost the quorum, probably to that limit. Each planned stop takes one more round trip.

**One gap is still open,** which a model tester found on real processes. A disk counts as hung only after a second, and a stop within that second ends the quorum until the disk returns.
The stopping replica could wait out that second every time. Or the leader could let it go only once both others have stored an entry from after the signal, which takes a new message. Neither was tried.

**Cost.** Format 4, for one message. A planned stop beside a silent slot waits for two more commits. On real processes on one busy machine, a write succeeded 0.1 to 0.2 s after each of 12 such restarts.

**Test.** The last seven in `consensus/src/tests/shrunk.rs`. The crash is `known_issue_a_replica_that_restarts_while_another_is_down…` in `registry/tests/rules/confirms.rs`.

**Standing alone beside an unfit voter demoted a sound one,** as one run of the tests showed: `registry replace` was refused in the middle of a quick roll. The last
replica had seen its links to both others break within 2 s, and called itself unfit. The leader still had the stopped one's last report, and so stood alone for a moment. It
now does so only while the one that stops still runs. `a_voter_with_bad_links_keeps_its_vote_once_the_one_that_stopped_has_gone` shows it.
