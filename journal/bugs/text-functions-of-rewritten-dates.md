# Most text functions saw `31.01.2027` as `2027-01-31`

Bug 765, found by an independent model tester of file formats.

**How it showed.** `endswith(day, '2027')` found no row.

**Cause.** The guard knew 21 names of functions.

**Fix.** Any cast to text in [the bound plan](../uses-of-text-columns.md) is refused for such a column, with the option that settles it.

**Test.** `every_text_function_sees_a_field_as_it_is_written` in `tools/reproductions/files.py`. `crates/programs/cli/tests/input/doubts.rs` has variations.

**Cost.** An explicit cast to VARCHAR, and an INSERT into a text column, now need `types` too.

**What was rejected.** Giving every function the original text would make `substr(day, 1, 7)` differ silently from the clean file's answer.
