# A lone member with a given-up disk said that it was not registered

Disaster seed 1021705. An accepted loss and a removal left one member. It then got an earlier disk, with keys of an `admin set` that the recovery had gone on without.
Such a node keeps its disk until it hears a peer of the new era, since the admins may be going back to it. No peer could come: joiners need a member with the data.

That wait is right, and only another recovery ends it. But the node's refusal was still its first, "not yet attested and registered". So `status` said to check the network, or to remove nodes, and never named `recover`. Nothing was lost or read wrongly.

A member with such a disk now says that it lacks the data, which is true. `status` then gives its usual advice. Emptying the disk after a time-out would also end the wait, but that disk may have the last state there is.

My first script passed without the fix. It had one `admin set`, whose keys the recovery made again. It takes two, and a disk from between them: `status_leads_on_when_the_only_member_gets_a_disk_whose_keys_were_given_up`.
