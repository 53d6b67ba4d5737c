# A drill or a development copy took over real clients

## Symptom
Three cases, found by a model as a tester of 0.5.0.
- `repoint` moved a real profile to a `restore --dev` copy, and its writes went with the copy.
- `restore --old-is-dead` of a drill's backup made a cluster that was no drill, took real profiles, and refused their certificates.
- A profile's copy, moved with `--to-drill` as the manual says, had the drill renew the certificate file that it shared. The real cluster then refused the real client.

## Cause
Each guard covered the one path that its first bug had shown. "Only on loopback" was taken to mean "no real client", no restore read a backup's mark, and a copied profile was taken for a copied credential.

## Fix
A development copy is marked as a drill. A marked backup replaces no cluster. `--to-drill` gives the profile its own certificate file.
The copy keeps the old CAs trusted, since it is there to be tried with real certificates, and nothing but a hand-made address leads a client to it.

## Cost
A development copy's backup can no longer be restored into the real cluster.

## Test
`drills::a_development_copy_takes_no_real_profile_or_certificate_and_replaces_no_cluster`.

## What a second tester found
`--to-drill` also copied the certificate when the cluster was no drill, so a real profile no longer followed its file. It now goes by the cluster's mark. The tester's script passes; that has no test of its own.
