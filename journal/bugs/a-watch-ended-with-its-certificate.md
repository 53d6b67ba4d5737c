# Python's watch ended with its certificate

**Found by** a model from reading, and shown by another, as a tester.

**How it showed.** A cut ended just after the certificate of `Client.login` did. The watch raised `Forbidden`, although its token was good.

**Cause.** The handshake had begun before the end. Only a client with files went on after the refusal of a certificate that it had left.

**Fix.** Any request goes on if its certificate was replaced or has ended during the attempt. The next login then decides.

**Cost.** None.

**Test.** `test_a_watch_outlasts_a_handshake_in_which_its_certificate_ends`.
