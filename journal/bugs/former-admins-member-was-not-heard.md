# A member that only former admins had certified was not heard

**Found by** the simulator, and kept as a known issue.

**How it showed.** The cluster went back to before a node had joined, went on unnoticed, and changed its admins. That node returned with later writes, was turned away, and stopped nothing.

**Cause.** Former admins can certify any number of new nodes, so the registry believed none of theirs that it did not know.

**Fix.** They can't make the registry's signature. A node that is turned away shows its saved view. If that seats it and knows its release, it is heard, under the same terms as [a restored node](a-restored-node-was-not-heard.md): the registry must have started cold or been recovered, with no founding since.

**What failed.** In disaster seed 5900015 a stranger then stopped the cluster. It dated its memory by its last service, and the founding's admin had a slow clock. Such a node now goes by the replicas' clocks too.

**What stays.** It is not heard without its view, or before the first cold start after a founding. Former admins could otherwise stop the cluster at will.

**Cost.** Whoever breaks into a former member that is not revoked can stop a cluster that has started cold, as before the change of admins. Revoke it. A node that is turned away sends its view every 2 s.

**Tests.** `a_former_member_is_heard_although_only_former_admins_have_certified_it` in the simulator's scripts, and the registry's `former_admins_node_is_heard_only_with_a_signed_view_that_seats_it`.
