# A certificate that was refused in an opening had no record

**Found** by a model that showed an expired certificate from a network that passed only UDP. The trail had nothing, so anyone could try certificates unseen.

**Cause.** An opening dropped TLS's error, and counted on the caller to dial and be refused again. Only a connection made the record.

**Fix.** Both hand their error to one function. A refused library client now has two records, since it does dial.

**Test.** `a_certificate_that_is_refused_in_an_opening_has_a_record`.
