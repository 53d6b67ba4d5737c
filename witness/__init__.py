"""An independent check of Kedge's promises, from the client's side. docs/witness.md is the manual."""
