# `EXPLAIN (ANALYZE)` ran nothing

Bug 296.

**How it showed.** `EXPLAIN (ANALYZE) …` printed only the plan, and exited with 0 without running the statement.

**Cause.** The parser accepts PostgreSQL's options in parentheses, and they were ignored.

**Fix.** `(ANALYZE)` means `ANALYZE`. Any other list of options is refused with exit code 2.

**Test.** `options_of_explain_in_parentheses_are_honoured_or_refused` in `crates/query/sql/tests/dialect.rs`.

**Cost.** Options that were ignored, such as `(VERBOSE)`, are now refused.
