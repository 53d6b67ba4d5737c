# What the models found

## Problem
Genesis, joins and removal had only been argued on paper, and the one-round-trip confirm had never been modelled with
membership changes or cold starts. The models were written while the protocol was, so that a wrong rule would cost a
line and not a rewrite. Sizes and state counts are in [docs/models.md](evidence/models.md).

## Rules that changed
The first two were suspected while working out what to model; the checker then produced the runs.

**Removal.** It was to complete on acks from the remaining members for "a head no older than the request". Remove A and
B from A, B and C: C acks the head, A and B anchor one more block, and the removal completes with that block on no
member. Five steps. The acks must be for the current head.

**Promotion.** A joiner's "caught up" is true of a head that may since have moved. Promoting on it left the head on
only half of the members, in 9 steps. It needs a member's kind of ack for the current head.

**The join window** holds only at admission, which the checker found unprompted, with four nodes. Two members admit a
joiner, which starts storing, so a second is admitted. Then the first reboots empty, and two of four can't anchor.
Sending joiners back to waiting must also cover one that used to ack.

## The one-round-trip confirm
"Accept when a majority, the leader included, report its term" leaves open what a majority is. The rule that survived:
the leader, having committed in its own term, sends its head and the configuration at that head. The answers of this
round that carry its group and term, counted by Raft identity, must be a majority of both halves of that configuration.
A process that has left its group does not answer.

| Simpler option | What goes wrong |
|---|---|
| Any leader answers | A new leader does not yet know what is committed |
| Count slots | A clone follows the deposed leader, while its original elects a new one |
| Count only the incoming voters | The outgoing voters elect a leader before they learn of the change |
| Let a process that left report its last term | It props up a cloned old leader after the new group has committed |
| Compare terms only | The model's new group counts terms from the start, so they collide with the old group's |

## The third step of a cold start
It is needed even if no promise is ever rolled back. In the shortest run (17 steps), a replica answers, restarts with
its own disk and replaces its old self in the old group, which goes on committing. A clone of the leader then answers
with an old log. So a process that gives up on an attempt and rejoins must refuse the third step too.

## Wrong guesses
- The first genesis model let a node mint at any time, and let one register without learning the current view. Both
  gave violations that were the model's fault. The second is a real dependency, though: a node that starts from an old
  view can wipe the winning secret for a claim that has since been replaced.
- The first sizes for the registry took over 40 s for four cases. One more election multiplies the states by 13 to 21,
  so the test suite keeps a few small cases, each aimed at one mechanism.
