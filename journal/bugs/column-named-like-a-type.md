# `text "Message"` was a literal

Bug 623, found by an independent model tester of query plans.

**How it showed.** `SELECT text "Message"` gave the word Message for each row.

**Cause.** The parser reads a type's name and a quoted word as a typed literal.

**Fix.** The dialect reads a name or a call there.

**Test.** `conversions` in `crates/programs/cli/tests/slt`.

**Cost.** `DATE "2020-01-01"` is no longer a literal.
