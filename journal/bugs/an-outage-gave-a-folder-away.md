# An outage gave a rendered folder to another prefix

**Found by** a model tester of the clients.

**How it showed.** A second agent, with another prefix for the same folder, was rightly refused. After an outage of 15 s it replaced the service's files, and the first was refused for good.

**Cause.** The lock that marks a folder as kept belonged to the loop that follows a watch, and any error ends that loop.

**Fix.** The task that starts that loop again holds the lock too.

**Test.** `an_agent_that_is_refused_keeps_its_folder_from_another_prefix` in `crates/kedge/tests/truth.rs`.
