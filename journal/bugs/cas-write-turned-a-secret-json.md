# A conditional write turned a plain secret into JSON

**Found by** a model tester of the clients.

**How it showed.** A secret had been `{"value":"on"}`, and was then made plain as `off`. Vault's write of `value=on` with `cas` stored the JSON, and so did all later writes.

**Cause.** `vault kv rollback` sends just that request, so the agent stored the bytes of any kept version that was equal. This had been seen before, and judged no bug.

**Fix.** A write of the one field to a plain secret stays plain first. Of the two meanings, that is the one which the secret's present readers can read.

**Cost.** Vault's rollback from a plain value to JSON of that one field gives the plain value. `kedge rollback` gives the bytes.

**Test.** `test_a_plain_secret_stays_plain_although_it_once_was_that_json`.

**The fix refused a good rollback,** as a model tester showed: to `{"value": 5432}`, which no plain value reads as. Such a document now goes on to the search of the kept
versions. `test_a_plain_secret_goes_back_to_json_that_no_plain_value_reads_as` shows it.

**The other way round** stayed wrong for a while: `value=on` with `cas` made the JSON `{"value":"off"}` plain, if a kept version was the plain `on`. That too is both an edit and a rollback,
and the rollback is how a secret that turned JSON by mistake is mended, so neither meaning is safe. It is now refused, and the message names a way to do each.
A write that also drops fields, and equals a kept version, is still a rollback. `test_a_json_secret_stays_json_although_it_once_was_that_plain_value` shows it.
That refusal at first went by the newest value that can be read, and so missed deleted JSON, as a model tester showed. A hidden value's fields are unknown, so any such write
is refused then. `test_a_deleted_json_secret_does_not_come_back_plain` shows it.
