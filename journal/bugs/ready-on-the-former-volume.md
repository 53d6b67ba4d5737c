# A rolling change of volumes emptied the whole registry

**Symptom.** A script followed the manual: it mounted an empty volume on one running server's `data`, waited for its `/readyz`, and went on to the next. It was through
all six servers in under half a second, and the cluster was down: every replica said that it had no stored log. With a pause of 0.3 s after each mount, the same script needed no admin.

**Cause.** A server checked its path ten times a second. Until the next check, `/readyz` spoke for the folder that the mount had hidden. The tests missed it
because they waited for the log line of the new start before they asked, which the manual does not tell anyone to do.

**Options.**
- A pause in the manual, or a shorter period, leaves the race to a busy machine.
- A check inside the handler would block the metrics port's thread while a mount hangs. That thread also takes the server's handshakes.
- Each probe wakes the thread that checks the path, and waits for a check that began after it. This costs one `open` for each probe.

**Fix.** The last. While the path itself hangs, a probe gets no answer, and so fails. `a_server_is_ready_only_on_the_volume_that_its_path_now_leads_to` failed before it.

**Found with it.** If `data` was a link to a folder on a volume that was not mounted, the server exited with "File exists". It now says that the link leads to no folder.
