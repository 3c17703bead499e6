# A NaN made every field of a JSON text NULL

Bug 668, found by an independent model tester of values and functions.

**How it showed.** Python's `json.dumps` writes a bare NaN, which both references read.

**Cause.** `serde_json` refuses it.

**Fix.** A text that is not JSON is rewritten from the dialect of the function's reference engine, and parsed again.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** Such a text is parsed twice.
