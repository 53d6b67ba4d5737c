# A certificate that `renewals off` had ended came back

## Symptom
Found by a model, as a tester of 0.5.0. After `ca renewals off` and `on`, the refused certificate read secrets and renewed itself.

## Cause
`off` took the registry's CA off a list, and `on` put the same one back.

## Fix
Each `on` gives the cluster a new mark, which renewed certificates carry in their subject. A node checks it at the handshake and at each request. `off` now also reaches an own CA that was given mappings.
Before format 6, the command refuses `on` if the admin log shows that renewals were on before.

## What was not done
- **A counter that `off` raises.** It would miss an `off` from before the raise, and a rollback or a restore could repeat it. The mark is from the order's hash.
- **The certificate's start time.** Hosts control that clock.

## Cost and what stays
Format 6, and one comparison for each request of a renewed or logged-in client. Not timed.

## Test
`open_rights::an_ended_certificate_does_not_come_back_with_renewals`.
