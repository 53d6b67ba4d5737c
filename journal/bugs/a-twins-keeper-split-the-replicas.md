# A keeper that was revoked under another name split old and new replicas

## Symptom
Found by a model, as a tester of [an earlier fix](a-renamed-issuer-ended-revocations.md). At format 5 such a keeper published through a replica of 0.5.0. The states parted, and the cluster stopped later in the roll.

## Cause
The log judges a keeper as a node judges a client, and that check had gained the issuer's other names.

## Fix
Below format 6 the log goes by the keeper's own name. An upgraded replica still refuses the petition.

## Cost and what stays
Until the raise, that keeper can publish through a replica of 0.5.0.

## Test
The registry's `the_log_bars_a_keeper_under_its_issuers_other_name_only_from_format_6`.
