"""Which files of a crate depend on which, and the circles among them.

A file depends on the file that defines each item that it names, in a `use` or in a path, whatever re-exports lie between.
So declaring a module or re-exporting an item is no dependency. Code under `#[cfg(test)]` is left out.

There is one exception. A file that adds methods to a type continues that type's definition, so it may name that type.
If it is also below the type's module, it may name anything in that module's file, unless that is the crate's root.
All else that it names counts, and so does all that others name of it.
"""

from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from .source import RustPath, Source, read

Edges = dict[Path, dict[Path, set[str]]]


@dataclass(frozen=True)
class Item:
    module: RustPath
    name: str


class Crate:
    def __init__(self, root: Path) -> None:
        self.files: dict[RustPath, Path] = {}
        self.sources: dict[RustPath, Source] = {}
        self.load((), root, root.parent)

    def load(self, module: RustPath, file: Path, folder: Path) -> None:
        self.files[module], self.sources[module] = file, read(file.read_text())
        for child in self.sources[module].children:
            flat = folder / f"{child}.rs"
            self.load(
                (*module, child),
                flat if flat.exists() else folder / child / "mod.rs",
                folder / child,
            )

    def resolve(
        self, module: RustPath, path: RustPath, seen: frozenset[Item] = frozenset()
    ) -> RustPath | Item | None:
        """The module or item that `path` means in `module`, or None if it is not this crate's."""
        if not path:
            return module
        name, rest, source = path[0], path[1:], self.sources[module]
        if name in ("crate", "self", "super"):
            return self.resolve(
                {"crate": (), "self": module, "super": module[:-1]}[name], rest, seen
            )
        if Item(module, name) in seen:
            return None
        seen |= {Item(module, name)}
        if name in source.children and (rest or name not in source.imported):
            return self.resolve((*module, name), rest, seen)
        if name in source.items:
            return Item(module, name)
        if name in source.imported:
            return self.resolve(module, source.imported[name] + rest, seen)
        for glob in source.globs:
            other = self.resolve(module, glob, seen)
            if (
                isinstance(other, tuple)
                and (found := self.resolve(other, path, seen)) is not None
            ):
                return found
        return None

    def items(self, module: RustPath, paths: set[RustPath]) -> list[Item]:
        found = (self.resolve(module, path) for path in paths)
        return [
            item for item in found if isinstance(item, Item) and item.module != module
        ]

    def edges(self) -> Edges:
        edges: Edges = defaultdict(lambda: defaultdict(set))
        for module, source in self.sources.items():
            extended = self.items(module, source.extended)
            parents = {
                item.module
                for item in extended
                if item.module == module[: len(item.module)] != ()
            }
            for item in self.items(module, source.named):
                if item not in extended and item.module not in parents:
                    edges[self.files[module]][self.files[item.module]].add(item.name)
        return edges


def circles(edges: Edges) -> list[list[str]]:
    """For each set of files that all reach each other, the dependencies among them."""
    reach = {file: reachable(edges, file) for file in sorted(edges)}
    knots = {
        frozenset(other for other in seen if file in reach.get(other, ()))
        for file, seen in reach.items()
    }
    return sorted(
        [
            f"{a} -> {b}: {', '.join(sorted(edges[a][b]))}"
            for a in sorted(knot)
            for b in sorted(knot & edges[a].keys())
        ]
        for knot in knots
        if knot
    )


def reachable(edges: Edges, start: Path) -> set[Path]:
    seen: set[Path] = set()
    ahead = [start]
    while ahead:
        fresh = edges.get(ahead.pop(), {}).keys() - seen
        seen |= fresh
        ahead += fresh
    return seen


def roots(folder: Path) -> list[Path]:
    return sorted(
        file for name in ("lib", "main") for file in folder.glob(f"*/src/{name}.rs")
    )
