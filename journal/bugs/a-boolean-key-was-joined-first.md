# A join on a boolean was taken for a selective one

Found by random queries, when one of them passed its time limit.

**How it showed.** A join's condition compared a column with a subquery that returns a boolean. The plan first joined the two on that alone, which makes 36 billion rows.

**Cause.** The join order takes a key to have about as many values as its smaller table has rows, whatever its type.

**Fix.** A boolean key has two values. The query that showed it was not run again. Other keys with few values are still overrated.

**Test.** `a_boolean_key_matches_half_of_all_pairs` in `crates/query/sql/tests/plans.rs`.

**Cost.** None.
