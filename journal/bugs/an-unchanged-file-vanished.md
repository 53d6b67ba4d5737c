# An unchanged file vanished while its folder was rendered

**Found by** a model that tested the clients.

**How it showed.** Two readers opened one secret's file without pause, while another secret changed. About 45 opens in 190 changes got "No such file".

**Cause.** The agent removed the former version straight after the rename. An `open` that had just followed `..data` then found nothing behind it.

**Fix.** The former version stays for half a second, and the service is told at once. Each render notes the other versions while it has the lock, and removes them afterwards. It clears room beforehand only if `..data` is older than that half second.
The first try kept the lock meanwhile. An agent that was paused just after a render then stopped the others, which `a_service_hears_of_changes_that_another_renderer_made` caught.
A stay of several seconds would make `--once` wait as long, or leave a deleted secret on the disk.

**Cost.** An agent renders a folder at most twice a second, and `--once` takes half a second longer for each folder that it replaces. A reader that is paused for longer than that inside one `open` can still miss.

**Test.** `an_open_that_has_followed_the_link_finds_its_file_for_a_while`.
