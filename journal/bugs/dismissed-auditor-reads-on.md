# A dismissed auditor's keys opened later records

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** By reading: with a copy of a node's trail, keys that were fetched once opened every later record.

**Cause.** The keys changed only when a release was revoked.

**Fix.** They also change when an auditor is dismissed, or an admin leaves. One who has the first root can still derive them.

**Cost.** Format 4. Each node registers once more.

**Test.** `trust::a_dismissed_auditor_has_no_key_to_later_records`.
