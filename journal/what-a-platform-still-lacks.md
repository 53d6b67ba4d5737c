# What a platform still lacks

A trial by a payments platform asked for four things. [One address for Vault's clients](one-address-for-vaults-clients.md) is built. The other three are not in the product.

## Letting one more service in without an admin
This is written, with its pages, tests and mutations, in the commit "Let one more service in without an admin", which the history keeps unmerged. Its design is in that commit's `journal/letting-one-more-service-in.md`. **None of its tests has been run**, and its last four fixes for the compiler were not compiled. It holds:

- `{role}` in a mapping, a team's policy file that changes only that team's mappings, and the refusal of a mapping that can never match.
- `kedge publish --url`, refused logins in `status`, and an alert for them.
- A login that names its app, and claims that are lists.
- `delegate add --certify` with `--role` and `--until`.

Left to do: run `test_mappings.py`, `test_monitoring.py`, the lives of rights and its six mutations. Older tests may have mappings that are now refused. The lives know `{role}` and teams' files, but not a named app or a list. Its test of a new issuer's key leaves the shared cluster degraded for a minute, so it may need its own.

One trap is worth knowing before anybody builds it anew. A login that names its app must not simply get the first mapping for that app: admins use an early mapping to keep a client from a later one.

## Not begun
- An audit trail that outlasts an autoscaler. A scale-in from 30 nodes to 6 left 24 gaps.
- Servers on Kubernetes: a Helm chart, new images without a file in each volume, and builds that give the same executable.
