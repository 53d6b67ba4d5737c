# Writes of several secrets stopped every long read

**Found by** a model, as a tester of the clients.

**How it showed.** Across regions, 75 writes of two secrets a second failed every read of two pages. So did 1,500 entries a second under another prefix.

**Cause.** A read's last step gathered the changed names, then confirmed and read, and started over if another had come. During a confirm of 65 ms one nearly always had. And its scan gave up after 8,192 entries of the whole app.

**Fix.** It confirms once. Each further pass reads only what the one before missed. The scan goes in parts, and counts only what matches. A node that is behind has a peer do the whole step, since its own history is behind too.

**Cost.** Still open: if such writes change more than one page of the read's own secrets during every try, the read fails.

**Test.** `the_last_step_of_a_read_takes_one_confirm_whatever_is_written_meanwhile` in `crates/front/tests/rules/truth.rs`, and `test_writes_under_another_prefix_do_not_count` in `python/tests/test_last_page.py`.
