# One `repoint` let `root retire` cut off the plain clients

## Symptom
Found by a model, as a tester of 0.5.0. The registry made another root after plain HTTP clients had got their `ca.pem`. Once any profile was repointed, `root retire` passed.

## Cause
One number stood for both kinds of client.

## Fix
`root ca` has its own, in the admin's folder, and from format 6 in the registry.

## Cost and what stays
A cluster that has once run `root ca` after a new root must run it again before each retirement. One profile still stands for all profiles: the registry does not know them.

## Test
`open_rights::a_repoint_does_not_let_the_plain_clients_root_be_retired`.
