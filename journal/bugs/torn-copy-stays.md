# What a copy could not write stayed, uncounted

**Found by** the store's random test, by chance.

**How it showed.** The disk held a few hundred bytes more than the store counted.

**Cause.** A full disk tore a write to one of a copy's own segments, and the copy ended or began again before it was repeated. The frame stayed in memory, and its first part on disk.

**Fix.** Such a segment is compacted. **Cost:** one more segment is moved.

**Test.** The store's `space::what_a_copy_could_not_write_is_collected`.
