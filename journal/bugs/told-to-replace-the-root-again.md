# After `root replace`, the command said to replace the root

**Found by.** A model tester of the operator's tools.

**How it showed.** With the root replaced and `client-ca.key` deleted, `delegate add --certify` said to do both. `app issue` could fail on the missing file too.

**Cause.** Whether that file or the registry certifies went by the folder's memory, which had not yet heard of the new root.

**Fix.** If the file is gone, both commands first ask the registry for its roots.

**Cost.** With the file gone and the registry down, the error comes after 15 s.

**Test.** `a_folder_that_has_not_heard_of_the_new_root_names_certifiers_and_certifies`.
