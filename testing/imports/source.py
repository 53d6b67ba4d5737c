"""What one Rust file declares and names. It reads formatted source, and expands no macros."""

import re
from collections.abc import Iterator
from dataclasses import dataclass, field

RustPath = tuple[str, ...]

TOKEN = re.compile(
    r"""(?P<text>//[^\n]* | /\*.*?\*/ | \b[bc]?r(?P<hashes>\#*)".*?"(?P=hashes) | "(?:\\.|[^"\\])*" | '(?:\\.[^']*|[^'\\])')
      | \w+ | :: | -> | \S""",
    re.VERBOSE | re.DOTALL,
)
ITEMS = {"struct", "enum", "union", "trait", "type", "fn", "const", "static"}
TEST_ONLY = ["#", "[", "cfg", "(", "test", ")", "]"]
NESTING = {"{": 1, "(": 1, "[": 1, "}": -1, ")": -1, "]": -1}


@dataclass
class Source:
    children: list[str] = field(default_factory=list)
    items: set[str] = field(default_factory=set)
    imported: dict[str, RustPath] = field(default_factory=dict)
    globs: list[RustPath] = field(default_factory=list)
    named: set[RustPath] = field(default_factory=set)
    """Each path that the file depends on. A re-export is one only if the file's code uses it too."""
    extended: set[RustPath] = field(default_factory=set)
    """The types to which it adds methods."""


def read(text: str) -> Source:
    tokens = list(without_tests([m[0] for m in TOKEN.finditer(text) if not m["text"]]))
    source = Source()
    depth = at = 0
    while at < len(tokens):
        token, before = tokens[at], tokens[at - 1] if at else ""
        depth += NESTING.get(token, 0)
        if token == "use" and tokens[at + 1] != "<":
            end = tokens.index(";", at)
            for name, path in use_tree(iter(tokens[at + 1 : end + 1]), ()):
                if name == "*":
                    source.globs.append(path)
                else:
                    source.imported[name] = path
                    if before not in ("pub", ")"):
                        source.named.add(path)
            at = end
        elif token == "mod" and tokens[at + 2] == ";":
            source.children.append(tokens[at + 1])
            at += 1
        elif depth == 0 and token in ITEMS:
            source.items.add(tokens[at + 1])
        elif depth == 0 and token == "impl" and before in ("}", ";", "]"):
            source.extended.update(
                inherent_type(tokens[at + 1 : tokens.index("{", at)])
            )
        elif token.isidentifier() and before not in ("::", ".", "fn"):
            source.named.add(path_at(tokens, at))
        at += 1
    return source


def without_tests(tokens: list[str]) -> Iterator[str]:
    at = 0
    while at < len(tokens):
        if tokens[at : at + len(TEST_ONLY)] != TEST_ONLY:
            yield tokens[at]
            at += 1
            continue
        depth = 0
        while depth + NESTING.get(tokens[at], 0) >= 0:
            depth += NESTING.get(tokens[at], 0)
            at += 1
            if depth == 0 and tokens[at - 1] in ("}", ";"):
                break


def use_tree(tokens: Iterator[str], prefix: RustPath) -> Iterator[tuple[str, RustPath]]:
    """Each name that a `use` binds, with its path."""
    path, alias = prefix, None
    for token in tokens:
        if token == "{":
            yield from use_tree(tokens, path)
            path = prefix
        elif token in (",", "}", ";"):
            if path != prefix:
                leaf = path[:-1] if path[-1] in ("self", "*") else path
                yield alias or ("*" if path[-1] == "*" else leaf[-1]), leaf
            if token != ",":
                return
            path, alias = prefix, None
        elif token == "as":
            alias = next(tokens)
        elif token != "::":
            path += (token,)


def path_at(tokens: list[str], at: int) -> RustPath:
    end = at + 1
    while tokens[end : end + 1] == ["::"] and tokens[end + 1].isidentifier():
        end += 2
    return tuple(tokens[at:end:2])


def inherent_type(header: list[str]) -> list[RustPath]:
    """The type of `impl<..> Type<..>`, and nothing for `impl Trait for Type`."""
    depth, outside = 0, []
    for token in header:
        depth += token == "<"
        if depth == 0:
            outside.append(token)
        depth -= token == ">"
    return [] if "for" in outside else [path_at(outside, 0)]
