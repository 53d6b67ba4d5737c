# `registry replace` misreported, once its order came first

**Found by.** A model tester who tried to break the fixes for withdrawn proposals and ended issuers.

**How it showed.** With a key that had another slot, it said that the old machine was shut out, and sent no order. If `--out` could not be made, it
failed, but the slot had gone to a key that was deleted with the draft.

**Cause.** Both came with the fix for withdrawn proposals. It skipped the order if the key had any slot, and sent it while the folder was still a
draft.

**Fix.** The folder is made first, without the root. Then comes the order, which is skipped only if the key has that very slot. A refusal removes the
folder. Then the root is fetched. A failure after the order says so, and exits with 6.

**Cost.** None.

**Test.** `a_slot_goes_only_by_an_order_and_only_to_a_key_whose_folder_was_made` in `kedge/tests/custody.rs`.
