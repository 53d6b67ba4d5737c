# A read showed a secret beside the write that deletes it

**Found by** a model, as a tester of the clients.

**How it showed.** A secret went between two pages. A write then deleted it too, and put another. The read had both.

**Cause.** A delete of a missing secret has no version, so no history knows of it.

**Fix.** If any write of several secrets has touched the read, its last step also gives every secret that was deleted since.

**Cost.** Still open above 500 changed and deleted secrets, where those deletes are left out. The first fix answered 410 if they did not fit a page, and the next model tester showed that 200 expiries a second then failed every long read, which is worse.

**Test.** `test_it_has_a_delete_whose_secret_had_just_gone` in `python/tests/test_last_page.py`.
