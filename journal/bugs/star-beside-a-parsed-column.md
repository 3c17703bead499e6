# `*` beside `strptime` or TRY_CAST was refused

Bug 922, found by an independent model tester of the SQL fixes. No release had it.

**How it showed.** `SELECT * FROM t WHERE TRY_CAST(kg AS INT) IS NULL`, which finds the bad cells, exited with 2.

**Cause.** Returning a column counted as a use that needs its inferred type.

**Fix.** A statement that parses a column may return it too, as text. It is still refused if that text would be converted, as in a union with numbers. A parsed column that also needs its type gets a message that names `types`.

**Test.** `a_star_beside_a_parsed_column_is_not_refused` in `tools/reproductions/sampled_types.py`. `crates/programs/cli/tests/input/doubts.rs` has variations.

**Cost.** The returned column is text, as in 0.3.0.
