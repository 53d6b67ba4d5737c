# Four fixes to access that were left out

[The patch](access-fixes-left-out.patch) mends seeds 300720, 300753, 400436, 400681 and 410816 of the rights' lives, and has `admin set` say when clients stay. It changes format 6.
It passed the registry's tests. But it makes `proposal.rs` and `carry_out.rs` import each other, and there was no time to mend that and run every test.
