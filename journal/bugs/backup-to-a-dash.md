# `backup --out -` succeeded, and piped no backup

**Found by.** A model that used Kedge as a new user would, with `kedge backup --out - | uploader`.

**How it showed.** The command exited with 0 and reset the backup alert. The pipe got the report, and the backup was in a local file named `-`.

**Cause.** Many tools take `-` for standard output, and `kedge import` takes it for standard input. Every `--out` took it for a name.

**Options.** Streaming would give up two things that the file has: a backup that fails at one node starts again at the next, and the registry
notes a backup only once it is synced. Through a pipe, the alert would be reset although the uploader had failed. So `-` is refused.

**Fix.** One parser is put on every `--out` and `--cursor` of every subcommand, so a new command can't forget it. `./-` still names that file.

**Test.** `nothing_is_written_to_a_file_named_like_standard_output`.
