# A dismissed certifier read on for 90 days

## Symptom
A known issue of 0.5.0, first found by a model as a tester. A certifier that had certified itself kept its app's secrets after `delegate remove`.

## Cause
[The grace](dismissed-certifiers-certificates.md) was meant for a job that changes its key, and every dismissal got it.

## Fix
`delegate remove` ends the key's certificates at once, unless it is given `--keep-clients`. It asks at a terminal, and `delegate add` undoes it. It also takes a key that was dismissed before, such as a former admin's.
A forwarded write now names its client's certifier, since the node that took it may not hear of the order.

## Cost and what stays
Format 6, and 33 bytes in each such write. A script that replaces a job's key must add the option, or it cuts off that job's clients.
`admin set` alone still leaves the 90 days: where one admin certifies everything, changing that key would stop every client.

## Test
`custody::a_dismissed_certifiers_clients_are_not_renewed`, and the registry's `what_a_disowned_certifier_issued_ends_at_once_and_returns_only_with_its_duty`.
