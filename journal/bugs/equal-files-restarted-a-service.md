# With two agents on a folder, equal files restarted the service

Found by a model that tested the fix for renders that come back. That fix caused it, and no release has it.

Each put of an equal value makes a new version of the folder. The second agent found a version that was not its own, took it for an earlier render that had come back, and ran `--on-change`.
It now passes over a version of the very secrets that it has read, as its check each second already did.

The test is `volume::tests::another_renderers_version_of_the_same_secrets_is_no_change`.
