# Each restart left a segment open

**Found by** a model tester of crashes.

**How it showed.** With a limit of 256 open files, a quiet node had none left after about 215 restarts.

**Cause.** Each boot begins a segment, and a segment stayed while it had one of the last 64 MiB of blocks.

**Fix.** The recent blocks span at most 16 segments more than their bytes need, a checkpoint is due after 32 segments, and more than 16 tiny ones are merged. Counting each file as larger
would have been simpler, but on a small disk, whose segments are small, compaction would then never end.

**Cost.** A node in a crash loop keeps fewer blocks for its peers.

**Test.** `space::restarts_leave_few_segments`.
