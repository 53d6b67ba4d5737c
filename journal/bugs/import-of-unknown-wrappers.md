# `import` stored an unknown tool's wrapper as a secret

**Found by** a model tester of the project's own records.

**How it showed.** `{"result": {"db": "..."}}` became one secret named `result`, with exit 0.

**Cause.** Wrappers were known only by a list of their fields.

**Fix.** It also refuses their usual shapes: one nested value with no text beside it, a list of objects, and a nested value under an
envelope's name.

**What stays.** `{"tool": "abc", "exported": {...}}` has the very shape of a text secret beside a JSON secret, which the manual
promises to import. No rule can take one and refuse the other. It is stored whole, so nothing is lost, and a note names it.

**Cost.** A file of one JSON secret alone now needs `--as-is`.

**Test.** `an_unknown_tools_wrapper_is_refused` in `crates/kedge/tests/truth.rs`, and the expected failure after it.
