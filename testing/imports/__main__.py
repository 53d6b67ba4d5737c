"""`python3 -m testing.imports FOLDER...` checks each crate in those folders."""

import sys
from pathlib import Path

from .circles import Crate, circles, roots

crates = [root for folder in sys.argv[1:] for root in roots(Path(folder))]
if not crates:
    sys.exit(
        "no crates found; run `python3 -m testing.imports crates testing` in the project's root"
    )
found = [circle for root in crates for circle in circles(Crate(root).edges())]
for circle in found:
    print(
        "These files import each other in a circle. Move what they share into a file below them all:"
    )
    print(*(f"  {line}" for line in circle), sep="\n")
sys.exit(1 if found else 0)
