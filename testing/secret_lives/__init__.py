"""Random lives of a secret, through every interface and tool, compared with a model of the manual."""
