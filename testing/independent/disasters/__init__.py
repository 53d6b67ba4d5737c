"""Random disasters beyond the trust model, which an admin mends by `kedge status` alone."""
