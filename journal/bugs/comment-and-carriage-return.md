# A comment hid the SQL after a lone carriage return

Bug 445.

**How it showed.** `SELECT 1 -- c`, a carriage return, and `+ 1` gave 1, where DuckDB gives 2. A `WHERE` could be lost in the same way.

**Cause.** The tokenizer ends a `--` comment only at a line feed.

**Fix.** A comment that has text after a carriage return is a syntax error. Lines that end with both characters work as before.

**Test.** `a_comment_hides_nothing_behind_a_carriage_return` in `crates/query/sql/src/text.rs`.

**Cost.** None.
