# Admins who never took office got the audit trail's keys

**Found by** a model, by reading who is excused from [the receipt](heirs-had-no-receipt.md).

**How it showed.** An `admin set` had all its signatures, and was never carried out. During a recovery, any one of its keys got the keys of every node's audit trail, and the admin log. It was shown on the real registry's rules, with scripted nodes.

**Cause.** A registry in doubt takes an heir's word, so that a true admin whom it has forgotten can revoke. That excuse covered every call.

**Fix.** It covers only orders. A revocation can't wait, and can be undone. Reading the trail can wait, and keys can't be taken back.

**Tried and dropped.** Demanding the receipt for orders too. Disaster seeds 900050 and 900092 then refused a true admin.

**Cost.** A true admin without a receipt reads the trail only once the recovery has put her in office. No format is needed, since the log has no part in it.

**Test.** `admins_whose_set_was_only_signed_get_no_audit_keys_during_a_recovery`.
