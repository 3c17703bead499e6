# A NaN made every field of a JSON text NULL

Bug 668, found by an independent model tester of values and functions.

**How it showed.** Python's `json.dumps` writes a bare NaN, which both references read.

**Cause.** `serde_json` refuses it.

**Fix.** A bare NaN or infinity is quoted before the text is parsed.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** Each text is searched for two words. `->` gives such a number in quotes, and a raw tab in a string is still not JSON.
