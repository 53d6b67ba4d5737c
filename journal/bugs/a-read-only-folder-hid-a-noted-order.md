# A read-only folder hid a noted order

**Found by** a model that raised a cluster of 0.7.0 whose node had a read-only folder and a `note_folder`, as the manual advises.

**How it showed.** That node alone had a revocation, and its volume was late. A plain `recover` undid the revocation.

**Cause.** Replicas of 0.7.0 can't read a noted epoch, so a node tells it only once it has seen format 8. It kept that beside its trust root, where it could not write.

**Fix.** The note has the format too. Having the fence say it would not do, since emptied replicas don't know theirs.

**Cost.** None. **Test.** `a_key_node_recalls_the_format_that_its_own_folder_could_not_keep`.
