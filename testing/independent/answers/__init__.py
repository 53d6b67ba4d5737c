"""Checks that what each of the clients is told is true, and that its reads end."""
