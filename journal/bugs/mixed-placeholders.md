# A `?` beside numbered parameters could take the wrong value

Bug 446.

**How it showed.** `SELECT $2, ?` with the values 1 and 2 gave 2 and 2. `SELECT $1, $1, ?` asked for three values, and ignored the second.

**Cause.** A `?` was numbered by the count of the placeholders before it.

**Fix.** It takes the value after the highest so far, as in DuckDB.

**Test.** `a_question_mark_takes_the_value_after_the_highest_so_far` in `crates/query/sql/src/text.rs`.

**Cost.** None. A statement with only one kind of placeholder is bound as before.
