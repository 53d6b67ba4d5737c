# Tokens that called their algorithm Ed25519 were refused

**Found by** a model tester, from RFC 9864, which gives `EdDSA` that name.

**How it showed.** The issuer was added with "Done", and each token was "not a signed JWT".

**Cause.** `jsonwebtoken` 12 has no such name. It listed the key's `alg` as unknown, and could not parse the header.

**Fix.** Both get the old name before the library sees them. But the signature covers the header as it came, and the library checks claims only after it has parsed that itself. So it now checks only the signature, and Kedge compares `iss` and `aud`, as it already did `exp` and `nbf`.
A second path for this one algorithm would have needed the same comparisons, and left two ways to accept a token.

**Also.** TLS has one alert for a certificate that has ended and one that has not begun, so the client's message now names both.

**Test.** `ed25519_goes_by_either_name`. `a_token_needs_its_signature_its_issuer_and_its_audience` catches the two new mutations.
