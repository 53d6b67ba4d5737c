# Identity and rights

Part of [the journal](../README.md), newest first. `journal/index.py` writes this page.

## Decisions
| Entry | Release | Status |
|---|---|---|
| [Pricing derives without leases](../pricing-derives-without-leases.md) | 0.8.0 | current |
| [Work that grows with the policy](../work-that-grows-with-the-policy.md) | 0.7.0 | current |
| [What a platform still lacks](../what-a-platform-still-lacks.md) | 0.7.0 | current |
| [Letting one more service in](../letting-one-more-service-in.md) | 0.7.0 | current |
| [Derives without leases](../derives-without-leases.md) | 0.7.0 | current |
| [Policy as a file](../policy-as-a-file.md) | 0.5.0 | current |
| [Who a client is](../who-a-client-is.md) | 0.3.0 | current |
| [Replacing the registry's root](../replacing-the-root.md) | 0.3.0 | current |
| [Logging in](../logging-in.md) | 0.3.0 | current |
| [Making the threshold guard the keys, and not only the rules](../custody.md) | 0.3.0 | current |
| [Roles in the certificate, and shares as a folder](../roles-and-shares.md) | 0.2.0 | current |
| [Revoking clients at no cost to the others](../revoking-without-a-new-term.md) | 0.2.0 | current |
| [One admin cuts off, and the threshold destroys](../one-admin-cuts-off.md) | 0.2.0 | current |
| [Revoke without trusting a node's clock](../revoke-without-trusting-a-clock.md) | 0.1.0 | current |
| [One path for every admin change](../one-path-for-admin-changes.md) | 0.1.0 | current |

## Bugs
| Entry | Release | Status |
|---|---|---|
| [An admin's oldest withdrawal was forgotten](../bugs/the-oldest-withdrawal-was-forgotten.md) | 0.8.0 | current |
| [The admin log lacked a team's new mapping](../bugs/the-log-lacked-a-teams-new-mapping.md) | 0.8.0 | current |
| [One group kept a person from what another gave](../bugs/one-group-hid-what-another-gave.md) | 0.8.0 | current |
| [New apps and roles met old mappings unannounced](../bugs/new-apps-and-roles-met-old-mappings.md) | 0.8.0 | current |
| [Two lists grew until nobody could revoke](../bugs/lists-that-grew-until-nobody-could-revoke.md) | 0.8.0 | current |
| [The listed keys drifted from the issuer's, beside a running keeper](../bugs/listed-keys-drifted-from-the-issuers.md) | 0.8.0 | current |
| [Four apps used up the room for ended tokens](../bugs/four-apps-used-up-the-ends-of-tokens.md) | 0.8.0 | current |
| [Any CA or certifier could vouch for a keeper](../bugs/anyone-could-vouch-for-a-keeper.md) | 0.8.0 | current |
| [An unlisted CA hid that two listed ones share clients](../bugs/an-unlisted-ca-hid-a-chain.md) | 0.8.0 | current |
| [An undated key set let an older file in](../bugs/an-undated-key-set-let-an-older-file-in.md) | 0.8.0 | current |
| [An agent stayed with a group that had lost its right](../bugs/an-agent-stayed-with-a-narrowed-group.md) | 0.8.0 | current |
| [A waiting file took clients by an intermediate CA](../bugs/a-waiting-file-took-clients-by-an-intermediate.md) | 0.8.0 | current |
| [A time's zone was dropped](../bugs/a-time-zone-was-dropped.md) | 0.8.0 | current |
| [A team's file changed another team's clients](../bugs/a-teams-file-changed-anothers-clients.md) | 0.8.0 | current |
| [A revoked person kept a certificate from another group](../bugs/a-revoked-person-kept-another-groups-certificate.md) | 0.8.0 | current |
| [A keeper's `publish` said "Done" before key nodes had saved it](../bugs/a-publish-said-done-unsaved.md) | 0.8.0 | current |
| [A revocation in a group that was mapped late ended nothing](../bugs/a-late-mapped-group-revoked-nothing.md) | 0.8.0 | current |
| [One date stood for three things](../bugs/a-keepers-dates-mixed-three-clocks.md) | 0.8.0 | current |
| [A keeper's certificate ended in silence](../bugs/a-keepers-certificate-ended-in-silence.md) | 0.8.0 | current |
| [A keeper's certifier was whoever came first](../bugs/a-keeper-was-whoever-came-first.md) | 0.8.0 | current |
| [A keeper failed at real web servers](../bugs/a-keeper-met-real-web-servers.md) | 0.8.0 | current |
| [Three known issues of access that are limits](../bugs/three-limits-of-access.md) | 0.7.0 | current |
| [Carrying out one issuer's proposal ended another's](../bugs/one-issuers-proposal-ended-anothers.md) | 0.7.0 | current |
| [An issuer's key got "Done", and verified nothing](../bugs/listed-keys-that-verified-nothing.md) | 0.7.0 | current |
| [Tokens that called their algorithm Ed25519 were refused](../bugs/ed25519-by-its-own-name.md) | 0.7.0 | current |
| [An ended token worked again after a rollback](../bugs/an-ended-token-came-back.md) | 0.7.0 | current |
| [`admin set` did not say that clients stay in](../bugs/admin-set-hid-that-clients-stay.md) | 0.7.0 | current |
| [A wider mapping let a revoked root's clients in, and its plan did not say so](../bugs/a-wider-mapping-hid-a-revoked-root.md) | 0.7.0 | current |
| [Admins whose set was only signed could take office](../bugs/a-set-that-was-only-signed-took-office.md) | 0.7.0 | current |
| [New admins' line travelled without its receipt](../bugs/a-line-travelled-without-its-receipt.md) | 0.7.0 | current |
| [A leftover grant undid a repeated removal](../bugs/a-leftover-grant-undid-a-repeated-removal.md) | 0.7.0 | current |
| [A leftover bundle brought back a withdrawn key](../bugs/a-leftover-bundle-revived-a-key.md) | 0.7.0 | current |
| [The order of two CAs' revocations decided whether one revived the other](../bugs/the-order-of-two-revocations-decided.md) | 0.6.0 | current |
| [One `repoint` let `root retire` cut off the plain clients](../bugs/one-repoint-disarmed-root-retire.md) | 0.6.0 | current |
| [Admins had no proof that they had taken office](../bugs/heirs-had-no-receipt.md) | 0.6.0 | current |
| [At a limit, no right could be taken away](../bugs/full-lists-kept-rights.md) | 0.6.0 | current |
| [Three endings were missed](../bugs/endings-that-were-missed.md) | 0.6.0 | current |
| [The new ways to end a credential did not hold everywhere](../bugs/endings-that-did-not-hold.md) | 0.6.0 | current |
| [An issuer with a new name and all new keys ended its revocations](../bugs/an-issuer-with-a-new-name-and-keys.md) | 0.6.0 | current |
| [A certificate that `renewals off` had ended came back](../bugs/an-ended-certificate-came-back.md) | 0.6.0 | current |
| [An earlier copy of a withdrawn proposal was carried out](../bugs/an-earlier-copy-outlived-its-withdrawal.md) | 0.6.0 | current |
| [Admins who never took office could revoke in a healthy cluster](../bugs/admins-who-never-took-office-revoked.md) | 0.6.0 | current |
| [A keeper that was revoked under another name split old and new replicas](../bugs/a-twins-keeper-split-the-replicas.md) | 0.6.0 | replaced by [Serving only formats 6 and 7](../serving-only-formats-6-and-7.md) |
| [A stale file of keys passed while its issuer was revoked](../bugs/a-stale-file-revived-a-withdrawn-key.md) | 0.6.0 | current |
| [A restored serial number stayed revoked](../bugs/a-serial-stayed-revoked-in-another-app.md) | 0.6.0 | current |
| [A revoked client still derives at a frozen node](../bugs/a-revoked-client-at-a-frozen-node.md) | 0.6.0 | current |
| [A renewal could overwrite a new credential](../bugs/a-renewal-overwrote-a-new-credential.md) | 0.6.0 | current |
| [Renaming a token issuer ended its clients' revocations](../bugs/a-renamed-issuer-ended-revocations.md) | 0.6.0 | current |
| [A policy's plan overlooked dead and shadowing mappings](../bugs/a-plan-overlooked-what-mappings-do.md) | 0.6.0 | current |
| [A leftover proposal undid a destruction, or its calling off](../bugs/a-leftover-proposal-undid-a-destruction.md) | 0.6.0 | current |
| [A keeper could leave a withdrawn file in force](../bugs/a-keeper-left-a-failed-file-in-force.md) | 0.6.0 | current |
| [A former admin's certificates lasted for 90 days](../bugs/a-former-admins-certificates-lasted.md) | 0.6.0 | current |
| [A dismissed certifier read on for 90 days](../bugs/a-dismissed-certifier-read-on.md) | 0.6.0 | current |
| [A renewable certificate ended although it was used](../bugs/a-certificate-ended-in-use.md) | 0.6.0 | current |
| [A keeper's bundle let a revoked CA's clients back in](../bugs/a-bundle-revived-a-revoked-ca.md) | 0.6.0 | current |
| [A bundle raced a CA's revocation](../bugs/a-bundle-raced-a-revocation.md) | 0.6.0 | current |
| [A node that only another history had dropped came back on former admins' papers](../bugs/another-historys-drop-let-a-node-in.md) | 0.5.0 | current |
| [A proposal without a basis undid a later order](../bugs/an-order-without-a-basis.md) | 0.5.0 | current |
| [An issuer whose nodes were all dropped was taken for a typing mistake](../bugs/an-issuer-of-dropped-nodes-was-unknown.md) | 0.5.0 | current |
| [A revoked client's read timed out, and did not say that it was revoked](../bugs/a-revoked-clients-read-timed-out.md) | 0.5.0 | current |
| [A policy's plan never said what it would take away](../bugs/a-policy-plan-that-took-nothing-away.md) | 0.5.0 | current |
| [A confirm that was held back doubled a revoked client's keys](../bugs/a-held-confirm-doubled-the-keys.md) | 0.5.0 | current |
| [A first log refused a revocation](../bugs/a-first-log-refused-a-revocation.md) | 0.5.0 | current |
| [A withdrawn proposal still gave away a root, a release or a backup](../bugs/withdrawn-proposals.md) | 0.4.0 | current |
| [A withdrawal said "Done" in vain, or cut off nodes that served](../bugs/withdrawals-that-misfire.md) | 0.4.0 | current |
| [After `root replace`, the command said to replace the root](../bugs/told-to-replace-the-root-again.md) | 0.4.0 | current |
| [A replica that was cut off refused a new admin for everyone](../bugs/stale-replica-refuses-the-admin.md) | 0.4.0 | current |
| [A new mapping revived a certificate that was revoked by its serial number](../bugs/serial-revived-by-mapping.md) | 0.4.0 | current |
| [Replicas could not roll off a release that was revoked first](../bugs/revoked-release-blocks-the-roll.md) | 0.4.0 | current |
| [A revoked issuer's node came back with another certificate](../bugs/revoked-issuers-node-returns.md) | 0.4.0 | current |
| [Revocations in a row took half a second each](../bugs/revocations-in-a-row-took-half-a-second-each.md) | 0.4.0 | current |
| [`root retire` from another admin's folder cut off moved clients](../bugs/retire-from-another-folder.md) | 0.4.0 | current |
| [`root retire` cut off the clients that had moved](../bugs/retire-cuts-off-the-moved.md) | 0.4.0 | current |
| [`ca restore` brought back renewals that had been turned off](../bugs/restored-ca-renews-again.md) | 0.4.0 | current |
| [`repoint` said "Moved", and clients trusted only the old root](../bugs/repoint-moves-nobody.md) | 0.4.0 | current |
| [A dismissed certifier got new certificates by repeating an order](../bugs/repeated-certify.md) | 0.4.0 | current |
| [Renewals were dropped after a new profile, or ended at one error](../bugs/renewals-that-stop.md) | 0.4.0 | current |
| [Short runs never renewed, and a renewal took the file from its service](../bugs/renewals-lock-out.md) | 0.4.0 | current |
| [A renewal was dropped unless its folder could be written](../bugs/renewal-needed-a-writable-folder.md) | 0.4.0 | current |
| [A renewal replaced a good certificate with one that no node took](../bugs/renewal-locks-out.md) | 0.4.0 | current |
| [A node that was certified again kept its old region and issuer](../bugs/recertified-node-keeps-its-slot.md) | 0.4.0 | current |
| [The raise left alive the issuers that an earlier `admin set` was to end](../bugs/raise-leaves-ended-issuers.md) | 0.4.0 | current |
| [One admin could end all administration by padding a proposal](../bugs/padded-admin-set.md) | 0.4.0 | current |
| [An order with no basis never went stale](../bugs/order-without-a-basis.md) | 0.4.0 | current |
| [One replica's clock made key nodes' certificates last for years](../bugs/one-clock-lengthened-node-certificates.md) | 0.4.0 | current |
| [An authority that was not upgraded attested nobody after the next `admin set`](../bugs/old-authority-after-the-raise.md) | 0.4.0 | current |
| [A plain client could take a revoked node for a good one for 30 days](../bugs/node-certificates-last-a-month.md) | 0.4.0 | current |
| [An intermediate with `--name` escaped revocation and narrowing](../bugs/named-intermediate.md) | 0.4.0 | current |
| [A mistyped revocation said "Done"](../bugs/mistyped-revocation.md) | 0.4.0 | current |
| [`admin set` took a key that was no key](../bugs/mistyped-admin-key.md) | 0.4.0 | current |
| [A stranger's chain of certificates held a client thread for seconds](../bugs/long-chain-holds-a-thread.md) | 0.4.0 | current |
| [`kedge login` dropped a renewal that it could not save](../bugs/login-dropped-a-renewal.md) | 0.4.0 | current |
| [After many changes of admins, whoever had been away was locked out for good](../bugs/locked-out-after-many-admin-sets.md) | 0.4.0 | current |
| [A link under `data/` gave away the platform key](../bugs/links-under-data.md) | 0.4.0 | current |
| [What is left under the trust model's limits, and why](../bugs/limits-of-trust.md) | 0.4.0 | current |
| [The signatures of a lapsed proposal still allowed its release](../bugs/lapsed-proposal-allows-its-release.md) | 0.4.0 | current |
| [One keeper locked out another CA's clients](../bugs/keeper-locks-out-others.md) | 0.4.0 | current |
| [After `admin set`, new issuers and nodes could not join](../bugs/issuer-made-again-is-dead.md) | 0.4.0 | current |
| [Two subjects got one URI, and some listed keys logged nobody in](../bugs/issuer-keys-misread.md) | 0.4.0 | current |
| [One admin could end all revocation of clients](../bugs/full-revocation-table.md) | 0.4.0 | current |
| [At a frozen node, a revoked client decrypted and signed](../bugs/frozen-node-named-keys.md) | 0.4.0 | current |
| [One former admin and one node's host read secrets from after custody](../bugs/former-admin-opens-a-new-node.md) | 0.4.0 | current |
| [A revoked node could pose as a key node to library clients](../bugs/first-root-signs-leases.md) | 0.4.0 | current |
| [`admin set` did not end earlier issuers](../bugs/ended-issuer-revived.md) | 0.4.0 | current |
| [A dismissed certifier's certificates lasted as long as it chose](../bugs/dismissed-certifiers-certificates.md) | 0.4.0 | current |
| [A delegate's folder never learnt later admins or former replicas](../bugs/delegate-never-learns.md) | 0.4.0 | current |
| [Two clusters took each other's tokens](../bugs/default-audience.md) | 0.4.0 | current |
| [Custody left the first admin's CAs and delegates](../bugs/custody-leaves-a-way-in.md) | 0.4.0 | current |
| [A client whose certificate named no master secret got keys of a second](../bugs/certificate-that-names-no-secret.md) | 0.4.0 | current |
| [A bundle dropped a root whose key another had](../bugs/bundle-drops-a-renamed-root.md) | 0.4.0 | current |
| [An order for a new mapping brought back withdrawn keys](../bugs/an-old-file-undid-a-keepers-keys.md) | 0.4.0 | current |
| [One admin could prolong a probation, and so stay in office](../bugs/a-thief-prolonged-the-probation.md) | 0.4.0 | current |
| [A profile with an abandoned line of admins is refused by an older registry](../bugs/a-stale-line-shuts-an-admin-out.md) | 0.4.0 | current |
| [A refused replacement certificate locked out a quiet client](../bugs/a-refused-replacement-locks-a-client-out.md) | 0.4.0 | current |
| [A node without news refused good certificates](../bugs/a-node-without-news-refused-certificates.md) | 0.4.0 | current |
| [`root retire` could cut off clients that log in](../bugs/a-login-profile-moved-clients-unnoted.md) | 0.4.0 | current |
