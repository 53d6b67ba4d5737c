# Letting one more service in

A trial by a payments platform needed two admins and a new line for each of 5,000 services, and found that one team's policy file took away every other team's mappings.

## `{role}`
It is one more open segment, beside `*` and `{app}`. A URI whose segment is no role's name gets nothing, and does not fall through to a later mapping: with no role it would read the whole app.
Release 0.6.0 would take the segment for text, pass over the mapping and use a later one. So the commands refuse it before format 7. The registry can't, since a replica of 0.6.0 applies the same log. A keeper's pattern never has it, for the same reason.

## A team's file
| Option | Verdict |
|---|---|
| A new table under each app for its mappings | Clear, but the files that teams have would go on taking the others' away |
| The file's list only ever adds | No file could remove a mapping, and a removal that silently does nothing leaves rights |
| The list replaces the mappings of the apps that the file names | Built |

Mappings with `{app}` belong to no team. My first rule gave them to any file that listed one, and then one team's `ns/a/{app}` removed another's `ns/b/{app}`. The second let a file add them, and a tester gave a team's job the right to write in every app. Now a team's file can only repeat them. A file with every app or with none is the whole list, so exports and files of mappings alone mean what they did.
A team's new mapping goes before the wide one that would take its clients, since last it could never match. The same tester dropped `,write` from a mapping, which made it new, put it last, and gave its clients to another team's app. So a changed or narrowed one keeps its place. The order that the admins sign still has the whole list, so two teams' proposals for one CA end each other, and the later team applies again.

## Mappings that can never match
One that a single earlier mapping covers is refused. Several earlier ones can't cover it together, since an open segment has endless values. One that was hidden already may stay, or an export would not apply.

## An issuer's new key
In the trial every login failed after a rotation, while `status` said SAFE.
The keeper fetches the keys, since a server that did would have to trust the web's roots and its host's DNS. It follows no redirect, so that the address which an operator has read is the one that counts.

| Who counts refused logins for `status` | Verdict |
|---|---|
| The replicas, which have the counters | Followers rule too, and send the leader no such report |
| The nodes, which audit each refusal and report every second | Built |

Only tokens that no listed key has signed make the cluster degraded. A revoked client or a wrong mapping goes on being refused for days, and is a note. Anybody who reaches a node can cause that finding with three forged tokens, as with the one for connections that are turned away.

## A login that names its app
The plain way is to take the first mapping that gives the named app. I nearly built that. But admins use an early mapping to keep a client from a later one, as with `shop/api,app=sandbox` before `{app}/*,write`, and the upgrade would have let that client name `shop` and write there.
So only a mapping with the word `choice` is passed over, and no existing list gives more than it did.

The certificate says which app was named. Otherwise, once its choice was removed, it would be another app's client by a later mapping, and read that one's secrets under its own names.
A certificate that names no app has the rights of a choice for its app too. The draft gave it those of the first other match at the handshake, while the sequencer, which can't tell how a login went, gave it the choice's. So one client read by one mapping and wrote by another, and an issuer's new key changed its rights. A review found that before any test had run.
A restore keeps the mappings that give no more than the backup's and the later ones do. With choices each app has its own first match, so it keeps only the start that both lists share.

## A claim that is a list
It gives one URI for each element, so mappings and revocations need nothing new. A revoked person could then come back by another group, so a login is refused if any of its URIs is revoked, under this name of the issuer or another.
At first the element with the earliest mapping decided. That made the order matter between patterns that share no URI, which plans, teams' files and restores all assume it does not. A tester showed a restore giving a contractor the staff's right to write, and one team's file moving a person out of another's app.

| Mend | Verdict |
|---|---|
| Treat all of an issuer's mappings as overlapping | One changed line would drop the rest of the list in a restore, also for issuers without lists |
| The same, only for issuers that declare a list | Sound, but a second kind of issuer in three places |
| Groups add up, and their order means nothing | Built. A login gets the widest right, can name any of its roles, and must name its app if there are several |

## A duty with limits
| Where the end is kept | Verdict |
|---|---|
| Nodes look up each certificate's duty | A certificate names only its certifier, who may have several duties. And a restore keeps no duties |
| The registry signs no certificate that ends later | Built. Nodes need nothing new, and neither do recoveries and restores |

An order has a narrowest duty that allows it, and a key may give it if one of its duties covers that. The command shortens a lifetime to fit, since the default of 90 days would fail every time.
A full duty brings back what a dismissed key had certified. A limited one must not, and a node can't tell the old certificates from the new. So a dismissed key gets none.

## What was tried on it
The lives of rights draw `{role}`, choices, named apps, lists, teams' files and limited duties: 24 sequences did not differ from the manual, nor did 9 after the tester's finds were mended. They had missed those finds, since their model had the same rules, and they restore nothing. A keeper followed a real API server through a change of its signing key.
The older model of HTTP's answers drew mappings that could never match, and now leaves those out.
