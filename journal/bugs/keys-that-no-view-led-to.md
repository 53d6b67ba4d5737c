# A disk got keys that no saved view led to

**Found by** the simulator's rounds of rollbacks, in about one seed of 150.

**How it showed.** A release was revoked, or the admins were replaced, and the registry then went back. No node could open its undamaged disk, and `recover` waited for ever: for "a whole state", or for one node that "has not yet shown its data".

**Cause.** A node gets keys with its admission, and seals its secret under the newest at once. It saves a view only later, once an anchor has borne that out, and during a recovery it gets no view at all.
A registry that forgot those keys could learn of them from nobody.

**Fix.** A node writes only under the key of a view that it has checked. It notes what leads to that key, namely its generation, the guards, and the changes of admins behind those, in the file `keys`, under its platform's key alone, and holds back every job that writes under a disk key until the note is
on disk. It objects to a registry that lacks them, shows the note to a recovery, and opens nothing meanwhile. The recovery adds them to the view, and waits for a disk only if the view then leads to it.

**What I rejected.**
- Using the old key until the view is saved. A host could stall that for ever, and former admins would read new data.
- Noting the keys of each admission, which was my first fix. See [the next bug](keys-of-an-unchecked-registry.md).
- Letting a node use its noted guards by itself. Former admins with a registry of their time would then open later data. So a recovery takes a guard only together with the `admin set` behind it, and refuses the former admins' order.

**A second bug here.** A model tester then gave up a silent node whose history had other keys. It set aside only the files that it could read, so going back to that folder gave an older value without a word.
Such a node now links its whole folder aside, with the note, before it gives those keys up (`a_disk_whose_keys_a_recovery_gave_up_is_set_aside_whole`).

**What stays.** A revocation that only the note is left of is lost, as "In the registry only" warns. If `view` and `keys` are both damaged, nothing leads to the keys.

**Cost.** One more small file and sync at each change of keys, during which the node acknowledges nothing. Format 4. Not timed.

**Tests.** `a_disk_opens_although_…` (two) in the simulator's scripts; `a_node_objects_to_a_registry_that_has_forgotten_its_disks_keys` and `nothing_is_written_under_a_key_before_its_note` in `node/tests/rules/branches.rs`.
