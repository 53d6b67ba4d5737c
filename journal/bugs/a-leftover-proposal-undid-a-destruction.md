# A leftover proposal undid a destruction, or its calling off

Two cases, found by models as testers of 0.5.0. An old `app restore` passed after `app destroy`, and an old `app destroy --wait 5s` passed after a later one was cancelled.

Both proposals rested on the app's revocation alone, which neither an announcement nor `--cancel` changes.
From format 6 they share a topic, so any announcement ends the older ones. `--cancel` takes one admin, and such orders record no topic. So a proposal that is drafted *during* an announcement rests on that announcement.
`proposal show` lists the destruction that a restoration would end, at any format.

Putting the fate into every basis would not do: announced and called off, it is as before. It would also have ended all such proposals at the raise.

The test is `proposals::no_leftover_proposal_undoes_a_destruction_or_its_calling_off`.
