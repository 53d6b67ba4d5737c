"""An independent check of Kedge's promises, from the client's side. docs/evidence/independent-check.md is the manual."""
