# A policy's plan overlooked dead and shadowing mappings

Two cases, found by a model as a tester of 0.5.0. The plan treated mappings as a set of texts, and not as what they match.

- A file could add a mapping that no token can match, so the client that it was to confine kept its rights. `ca add-issuer` had a check for that, and the file's reader now calls the same one, which also gives the line.
- A mapping that came before another took rights away unlisted. The plan now names each kept mapping that a new or moved one overlaps with other terms.

The second errs towards listing: it also names an overlap that gives more rights. Neither needs a format.

The test is `login::a_policy_file_names_a_mapping_that_is_dead_or_that_shadows_another`.
