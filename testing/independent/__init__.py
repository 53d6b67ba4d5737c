"""An independent check of Kedge's promises, from the client's side. docs/evidence/testing.md is the manual."""
