# Names that set variables

`kedge exec --prefix app` turned each secret's name into a variable's name. So whoever could write a secret chose part of
the service's environment. 0.1.0 refused eleven names and `LD_*`. `JDK_JAVA_OPTIONS`, `PERL5LIB`, `GIT_SSH_COMMAND`,
`HTTPS_PROXY` and `NODE_EXTRA_CA_CERTS` all went through, and each runtime's next release adds more.

| Option | Complete? | Cost |
|---|---|---|
| A longer list | No | None |
| Allow only names that end like secrets (`_PASSWORD`, `_TOKEN`, `_KEY`) | No: `AWS_SESSION_TOKEN` changes whose account a service writes to | Guessing which names pass |
| Never replace an inherited variable | No: the dangerous ones are usually unset | None |
| The command line gives the start of each name | Yes | Services read longer names |
| The command line gives each whole name | Yes | One list to keep |

The last two are the same rule: the person who starts the service, not a writer, picks the name. Both are built
(`--namespace`, `--only`).

The default start is `KEDGE_SECRET_`. `SECRET_` was the first choice, until it turned out to reach `SECRET_KEY` and
`SECRET_KEY_BASE`, with which Django, Flask and Rails sign sessions. Only a namespace that Kedge owns is free of meanings.

This breaks commands that follow 0.1.0's manual: they must add `--only`. Keeping the old default with a safe option beside
it would have left the hole open for everyone who doesn't read changelogs.
