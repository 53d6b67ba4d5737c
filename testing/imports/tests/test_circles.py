import subprocess
import sys
from pathlib import Path

import pytest

from testing.imports.circles import Crate, circles

A = "use crate::b::B; pub struct A(B);"


@pytest.fixture
def find(tmp_path):
    def find(**files):
        source = tmp_path / "crate/src"
        for name, text in {"lib": "mod a; mod b;", **files}.items():
            file = source / f"{name.replace('__', '/')}.rs"
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_text(text)
        found = circles(Crate(source / "lib.rs").edges())
        return [[line.replace(f"{source}/", "") for line in circle] for circle in found]

    return find


@pytest.mark.parametrize(
    "naming",
    [
        "use crate::a::A;",
        "use super::{a::{self, A as Other}, b};",
        "use crate::a; fn f() { a::A::new(); }",
        "use crate::a::*; fn f(_: A) {}",
        "fn f() { let _ = ('\"', crate::a::A::new(), '\"'); }",
        "fn f<'x>(_: &'x super::a::A, _: &'x u8) {}",
        "pub use crate::a::A; fn f(_: A) {}",
        "#[cfg(test)] use std::fmt; use crate::a::A;",
        "struct C { #[cfg(test)] only: u8 } use crate::a::A;",
        "use crate::a::A; impl Default for A {}",
    ],
)
def test_each_way_of_naming_an_item_is_a_dependency(find, naming):
    assert find(a=A, b=f"pub struct B; {naming}") == [
        ["a.rs -> b.rs: B", "b.rs -> a.rs: A"]
    ]


@pytest.mark.parametrize(
    "other",
    [
        "/// See [`crate::a::A`].\n",
        'const C: &str = "crate::a::A \\" crate::a::A";',
        'const C: &str = r#"" crate::a::A "#;',
        "#[cfg(test)] mod tests { use crate::a::A; fn f() {} }",
        "pub use crate::a::A;",
        "use other::a::A;",
    ],
)
def test_text_tests_and_re_exports_are_none(find, other):
    assert find(a=A, b=f"{other} pub struct B;") == []


@pytest.mark.parametrize(
    "export", ["pub use a::A;", "pub(crate) use a::*;", "use a::A;"]
)
def test_a_re_export_hides_no_circle(find, export):
    found = find(lib=f"mod a; mod b; {export}", a=A, b="use crate::A; pub struct B;")
    assert found == [["a.rs -> b.rs: B", "b.rs -> a.rs: A"]]


def test_a_child_may_not_take_from_a_parent_that_uses_it(find):
    parent = "mod c; pub use c::C; const N: u8 = 1;"
    files = {"b": "", "a__c": "use super::N; pub struct C;"}
    assert find(a=parent, **files) == []
    assert find(a=f"{parent} fn f(_: C) {{}}", **files) == [
        ["a/c.rs -> a.rs: N", "a.rs -> a/c.rs: C"]
    ]


def test_a_child_that_adds_methods_continues_its_parent_and_hides_no_longer_circle(
    find,
):
    parent = "mod c; pub struct A<T>(c::C); const N: u8 = 1;"
    child = "use super::{A, N}; pub struct C(crate::b::B); impl<T: Fn() -> u8> A<T> {}"
    assert find(a=parent, a__c=child, b="pub struct B;") == []
    assert find(a=parent, a__c=child, b="pub struct B(crate::a::A);") == [
        ["a/c.rs -> b.rs: B", "a.rs -> a/c.rs: C", "b.rs -> a.rs: A"]
    ]


def test_a_sibling_that_adds_methods_may_name_only_that_type(find):
    files = {"a": f"{A} pub const N: u8 = 1;"}
    assert find(b="use crate::a::A; pub struct B; impl A {}", **files) == []
    assert find(b="use crate::a::{A, N}; pub struct B; impl A {}", **files) == [
        ["a.rs -> b.rs: B", "b.rs -> a.rs: N"]
    ]


def test_the_command_fails_on_a_circle_and_on_a_folder_without_crates(find, tmp_path):
    def run(folder):
        command = [sys.executable, "-m", "testing.imports", folder]
        return subprocess.run(
            command, cwd=Path(__file__).parents[3], capture_output=True, check=False
        ).returncode

    find(a=A, b="pub struct B;")
    assert (run(tmp_path), run(tmp_path / "crate")) == (0, 1)
    find(a=A, b="pub struct B(crate::a::A);")
    assert run(tmp_path) == 1
