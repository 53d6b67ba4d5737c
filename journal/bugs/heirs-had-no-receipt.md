# Admins had no proof that they had taken office

**Found by** models, in the mending of [an earlier bug](admins-who-never-took-office-revoked.md).

**How it showed.** Keys of an `admin set` that was only signed could revoke during any cold start. True admins whom every server had forgotten could not revoke at all.

**Cause.** Both showed the registry the same signatures.

**Fix.** Each status has the registry's signature on the admins in office, which the profile's folder keeps. With that receipt a forgotten admin revokes at any time. Without it, a revocation waits out a cold start, and is refused once the key nodes bear the registry out.

**Cost and what stays.** Format 6, and a signature for each status. While a recovery is due or under way, no receipt is needed. A true admin who has not used their profile since `admin set` has none, and sends just what a false one does, so one of the two must be misjudged. Refusing would leave a thief served when the recovery ends, and a revocation can be undone.
Such a true admin now waits during a cold start, where she passed before. That is `known_issue_a_forgotten_admin_without_a_receipt_cannot_revoke`.

**Test.** `admins_whose_set_was_only_signed_revoke_nobody_during_a_cold_start` and `new_admins_revoke_on_a_registry_that_has_forgotten_them`. What stays is `known_issue_admins_whose_set_was_signed_can_revoke_during_a_recovery`. Both were [fixed later](a-line-travelled-without-its-receipt.md).
