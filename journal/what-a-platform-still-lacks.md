# What a platform still lacks

A trial by a payments platform asked for four things. [One address for Vault's clients](one-address-for-vaults-clients.md) and [letting one more service in](letting-one-more-service-in.md) are built. The other two are not in the product.

## Not begun
- An audit trail that outlasts an autoscaler. A scale-in from 30 nodes to 6 left 24 gaps.
- Servers on Kubernetes: a Helm chart, new images without a file in each volume, and builds that give the same executable.
