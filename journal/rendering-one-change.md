# Rendering one change

**The problem.** For each change the agent wrote and synced every file of the folder anew, so that one rename could show them all.

It now makes a hard link for each file whose bytes and mode are as they should be, and syncs only the changed files and the folders. A model tester timed one change among 2,000 files, in turn, on a very busy machine:
3.2, 3.6 and 4.1 s with 0.4.0, and 0.32, 0.40 and 0.47 s now, of which 0.2 is the wait for a burst to end. The first render is no quicker.

It still grows with the folder, at under a tenth of the cost for each file.

| Not chosen | Why |
|---|---|
| Read only the secrets that the watch named | A later write may have changed two secrets, of which the watch has named one. The folder would be no snapshot |
| Replace one changed file in place | The version's name is how services and other agents tell that something is new |
| Keep two versions, and update the spare | Old values would stay on the disk |

A second reader found that the first version kept a mode that someone had widened. Such a file is now written anew.
