# A backup on several threads

## Problem
A backup kept one core busy, at 2.3 µs a record and 1.6 µs a KB. That is three to nine times as long as a plain copy of the node's files.

## Change
| Step | Before | Now |
|---|---|---|
| Taking records from the index, under its lock | Through a map, with a copy of each key | Into a list. Only a page with changed records is sorted |
| Digests, reading and opening values, the outline's hashes, encoding | The same thread | A thread for each page of 2 MiB: four at once, or half of the cores |
| Sealing, and the checksum that runs through the file | After three copies | In place, in the frame |
| The file's sync | All at the end | Writing out begins with each piece |

The errand's threads now have the priority of clients' threads. The file's bytes are as before.

## Figures
One key node on a machine of 32 cores, with a warm page cache. Seconds for `kedge backup`, 0.6.0 and 5e17d6a4 in turn. The host was busier in 0.6.0's last two runs, which flatters the ratio.

| | 0.6.0 | Now | Ratio of medians; of the best | A plain copy of the files |
|---|---|---|---|---|
| A million secrets of 1 KB | 4.25, 5.70, 5.54 | 1.66, 1.87, 1.94 | 0.34; 0.39 | 0.9 to 1.1 |
| 1.5 million of 32 bytes | 3.51, 4.51, 5.06 | 1.44, 1.51, 1.56 | 0.33; 0.41 | 0.3 to 0.4 |

So the aim of a third is nearly met. The node spends up to a quarter more CPU, on 3 to 3.5 cores. With large values the command is busy for four fifths of the time, so one piece at a time is probably the next limit.
The changes were not timed apart, nor profiled afterwards. A cold disk, and clients' waits during a backup, were not measured.

## What failed
I let the node keep two pieces on their way. But an admin's link is a stranger's, and drops what is sent behind one long message. A random test of secrets' lives then waited minutes for a backup's end,
and a lost middle piece would have left a file that only `verify` finds damaged. The tests of backups had passed. It was in main for two minutes, from ffaeb381.
A wider window needs a larger queue for admins, and pieces with numbers.
