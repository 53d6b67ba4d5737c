"""Checks that no files of a crate import each other in a circle."""
