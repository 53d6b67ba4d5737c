# `import` stored an unknown tool's wrapper as a secret

**Found by** a model tester of the project's own records.

**How it showed.** `{"result": {"db": "..."}}` became one secret named `result`, with exit 0.

**Cause.** Wrappers were known only by a list of their fields.

**Fix.** It also refuses one nested value with no text beside it, if that has an envelope's name or is a list of names and values.
The first fix refused every lone nested value, and so files that the manual promises to import, as a model tester showed.

**What stays.** `{"exported": {...}}` has the very shape of `{"db": {...}}`, one JSON secret. No rule can take one and refuse the
other. It is stored whole, so nothing is lost, and a note names it.

**Cost.** A file of one JSON secret with a name such as `data` now needs `--as-is`.

**Test.** `an_unknown_tools_wrapper_is_refused` in `crates/kedge/tests/truth.rs`, and the expected failure after it.
