# A revoked member filled the join window

**Symptom.** Ordinary seed 31145 on 704daf46: 40 s after the last fault, two nodes still wait to join. The cluster serves, with two of its three members.

**The trace.** Two joiners were sent back together while anchors stalled, so for five minutes the window allowed only one joiner. Then a member was revoked. It kept its slot, since the cluster was at its minimum.

**Cause.** That narrow window counted joiners as the slots less the members, and took the members from the census, which lists processes. A revoked member has none, so it passed for the one joiner. Its replacement would have waited for the five minutes, with the cluster one loss from stopping.

**Fix.** The window counts the view's members.

**Test.** The registry's `after_such_a_crowd_a_revoked_member_does_not_fill_the_window`.
