# A returning node with a disk of the documented size never caught up

**Found by** a model tester of the store.

**How it showed.** A node was away while all its secrets were replaced by others. It filled its disk with the new state, and refused for good.

**Cause.** Before a copy the old files are linked into `set-aside/`, until the new state is whole. The copy also brings new values before it finds the deletes. Either needs room for both states.

**Fix.** When a peer is answering and the store's files reach what the disk keeps back, the node gives up that folder, asks for the remaining records without their values, and lets upkeep
remove what those show to be garbage before it fetches more. With room enough, nothing changes.

**Cost.** On such a disk the old state is gone before the new one is whole. It could not have had both.

**Test.** `space::a_copy_of_quite_other_data_fits_a_disk_of_the_documented_size`, for the store's part.
