# Carrying out one issuer's proposal ended another's

**Found by** a model, as a [lead on access](../leads-on-access.md).

**How it showed.** Two `ca add-issuer` proposals with one `--issuer` waited. Once the first was signed, the second was refused as stale.

**Cause.** That was on purpose. The command wrote into the order which listings the new one [shares its revocations with](an-issuer-with-a-new-name-and-keys.md). The second order did not name the first, so it had to rest on all listings of that URL.

**Options.**

| Option | Verdict |
|---|---|
| Drop that from the basis, and nothing else | The two names would share no revocation |
| The registry joins a new listing to those that came since its proposal was made | It needs no new field. But with no listing yet, an order with `--separate` has the same bytes as one without. Two Kubernetes clusters that are proposed at once would be joined in silence |
| The order says whether it is separate, and the registry joins any other new listing to all of its URL | Chosen |

A proposal still rests on the listings that have one of its keys, under whichever id.

**Cost.** Format 7, and one field that only orders have.

**Test.** `two_waiting_issuers_with_one_url_both_pass_and_are_one_unless_the_admins_part_them`.
