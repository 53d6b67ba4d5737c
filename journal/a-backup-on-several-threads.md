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

## What failed
I let the node keep two pieces on their way. But an admin's link is a stranger's, and drops what is sent behind one long message. A random test of secrets' lives then waited minutes for a backup's end,
and a lost middle piece would have left a file that only `verify` finds damaged. The tests of backups had passed. It was in main for two minutes, from ffaeb381.
A wider window needs a larger queue for admins, and pieces with numbers.
