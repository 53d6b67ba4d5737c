"""An independent check of Kedge's promises, from the client's side. docs/evidence/witness.md is the manual."""
