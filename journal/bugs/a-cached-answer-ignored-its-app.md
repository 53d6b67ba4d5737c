# A cached answer ignored `Kedge-App`

**Found by** a model, as a tester of the clients, from reading.

**How it showed.** A request for one app got another's secret from the agent's cache, with 200 and no `Kedge-App`.

**Cause.** Only the client's driver knew the app, and a hit never reached it. So a hit also did not bind a request's later steps, as after an alias's look-up.

**Fix.** The driver shares its app with its count of changes. All four caches ask before a hit, which binds the request like any answer. A request for another app goes on to the driver, which refuses it.

**Cost.** A lock for each hit.

**Test.** `test_a_cached_answer_names_its_app_and_goes_to_no_other`.
