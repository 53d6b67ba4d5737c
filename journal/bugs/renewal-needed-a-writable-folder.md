# A renewal was dropped unless its folder could be written

**Found by** a model tester of the clients.

**How it showed.** A service owned its PEM, in a folder of root's. Each `kedge get` renewed, failed to save, and said nothing. At the first certificate's end the job was locked out.

**Cause.** A file is replaced through a temporary one beside it. The failure went only to a log, which commands don't show.

**Fix.** A renewal is then written in place. If that fails too, the command says so on standard error.

**Cost.** In such a folder the write is not atomic to other programs, or to a power loss. Other files, such as an admin's, are still replaced or left alone.

**Test.** `a_command_saves_its_renewal_in_a_folder_that_it_may_not_write_or_says_that_it_cannot`.

**The first fix let a command read a mixture,** about once in 3,500 starts beside renewals in a loop, as a model tester showed. By reading, two writers could also have cut
the key's end off for good. The writer now locks the file, and a reader waits for that, each for a second at most. `no_file_is_overwritten_under_another_writer` and `a_reader_waits_for_a_writer_but_not_for_ever` show it.
