"""Named keys from their creation to their end, judged by the manual alone."""
