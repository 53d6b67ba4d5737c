# The Kubernetes KMS guide's certificate ended unannounced

**Found by** a model tester, who followed the page and read the certificate's dates.

**How it would show.** On day 90 the API server's writes of Secrets fail, and a new one can't read them. Nothing is logged before.

**Cause.** The page issued a certificate that is not renewable. The agent had a gauge for its end, but no rule could use that: a login's certificate is always within hours of its end.

**Fix.** The page turns renewals on. Any agent warns each hour, and sets a gauge that has an alert, once its certificate is in its last sixth, or for a long one its last 30 days. That is 15 days of 90.
Kedge renews by the half of a life, and other CAs usually by two thirds, so the warning also means that renewals are failing. No probe fails for it, since that would only begin the outage 15 days sooner.

**Test.** `test_an_agent_warns_before_its_certificate_ends`. The page's own test runs its commands, and the test of the alerts' names now reads an agent's metrics too.
