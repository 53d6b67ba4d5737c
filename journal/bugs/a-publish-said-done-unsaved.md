# A keeper's `publish` said "Done" before key nodes had saved it

**Found by** a model, as a tester of orders under rollbacks.

**How it showed.** There were no witnesses, and two of three key nodes were off. `publish` withdrew a root, and said "Done". The replicas and the third node went back, nobody noticed, and that root's clients were served.

**Cause.** An admin's command asks afterwards whether most members have saved its order. A keeper's answer waited only for the witnesses.

**Fix.** It waits until most members have saved the last epoch that cut clients off, which covers an admin's `ca add` of the same keys too. Every login passes through the same code, so a replica remembers that epoch once most have it. "In the registry only" would have needed a new answer, and a keeper that runs by itself must try again anyway.

**Cost.** `publish` takes one save and one report longer, and exits with 6 while most key nodes are off. The keys are in force all the same.

**Test.** `a_keeper_is_answered_only_once_most_members_have_saved_the_keys`.
