"""Random orders on a real cluster, after each of which every credential is tried. See docs/evidence/testing.md."""
