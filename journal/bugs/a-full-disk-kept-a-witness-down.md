# A full disk kept a witness down

**Found by** a model that filled two witnesses' disks, and restarted them.

**How it showed.** Both ran well on full disks, and then could not start, so all writes stopped. The error spoke of emptying the folder, whose record was whole.

**Cause.** Each start wrote the file `id` anew, with the same bytes. And every error of opening got the advice for a lost record.

**Fix.** `id` is written only if it differs. It is only a copy for the admins, so a failure is a warning. Only a damaged record gets that advice, and any other error says to keep the folder.

**Test.** `a_witness_starts_although_it_can_make_no_file`.
