# After an outage, an agent with a good certificate answered 403

**Found by** a model that tested the clients.

**How it showed.** An outage ended a few seconds before a login's certificate did. The agent logged in again, and then answered "this certificate has expired" for up to 2.7 s.

**Cause.** The library keeps its old connections until the new ones work, which takes longer after an outage. It took their 403 for final. It made an exception only if the old certificate had ended before the login.

**Fix.** If a connection of a replaced certificate gets that refusal, the library closes it, and the request goes on with the present certificate. That also covers renewals and replaced files.
Doing so for every 403 was not chosen. While a new certificate is refused, the old connections are the only way in, and a role's refusal would close them.

**Cost.** It goes by the refusal's words, since nodes of earlier releases give it no reason.

**Test.** `only_the_end_of_the_present_certificate_is_final`.
