# What a platform still lacks

A trial by a payments platform asked for four things. Three are built: [one address for Vault's clients](one-address-for-vaults-clients.md), [letting one more service in](letting-one-more-service-in.md), and [a trail that outlasts an autoscaler](a-trail-that-outlasts-an-autoscaler.md).

## Not begun: servers on Kubernetes
- A Helm chart for one region's servers, with probes, a disruption budget and scaling.
- A new image that starts once the registry allows it. Today its approval must be copied into each volume.
- Builds in different folders that give the same executable. Admins are told to compare its hash, and can't build one.

## Smaller things that the trial asked for
- A new app or role still needs the admins' threshold. An owner's key for one app's roles would end that.
- Two teams' waiting proposals for one CA's mappings end each other, since each order has the whole list.
- Admins appear as keys, with no names. A decryption's record lacks its encryption context.
