# A secret's `ttl` aborted every node

**Found by** a model tester who read the code since 0.6.0.

**How it showed.** A writer stored `{"ttl": "18446744073709551615s 1000000000ns"}`. Each read of it through a `kv1` mount on Vault's
port ended the key node that answered, so three reads stopped every app. Agents ended on the same text in a request.

**Cause.** `humantime` adds up a text's terms, and carries nanoseconds only above a whole second. At exactly one, `Duration::new`
carries, and panics if the seconds are at their largest. The code was written for one app's agent, and later ran in a shared node.

**Options.** Refusing numbers of over 15 digits looks enough, and is not: `584542046090y 19764015s 1000ms` has the same sum, and the
library reads digits across spaces. Catching the panic does nothing where panics abort. A parser of our own would have to repeat
the library's 40 names of units.

**Fix.** `kedge_core::clock` gives the library one term at a time, which can't reach that sum, and adds them up itself. It refuses
more than 1,000 years, so the result can be added to any clock. Times are printed there too, since the library's formatter fails after
the year 9999. Clippy forbids the libraries' functions elsewhere. The three waits that doubled without a cap, all in a client's
login and opening, now stop at a request's deadline.

**Cost.** A length of over 1,000 years is refused. In a stored `ttl` it is passed over, as any other text that is no time.

**Tests.** `no_length_of_time_overflows`, `a_time_too_long_to_count_is_refused` and `test_no_crates_own_bans_hide_the_workspaces`.
