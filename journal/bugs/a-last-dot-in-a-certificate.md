# A last dot in a certificate

**Found by** a model that copied a balancer's name from a zone file. `hvac` refused the node under both spellings.

**Cause.** `--name` went into the certificate as it was, and RFC 5280 allows no last dot there.

**Fix.** The replica that signs drops it, so configurations that already have one are mended too.

**Cost.** None. **Test.** `any_holder_of_the_root_certifies_a_node_for_its_names_alone`.
