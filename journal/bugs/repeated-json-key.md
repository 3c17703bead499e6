# A repeated JSON key kept the fields of its earlier copy

Bug 429, found while checking the fixes for 0.2.1.

**How it showed.** In the line `{"a": {"x": 1}, "a": {"y": 2}}`, `a` was the second object, but `a.x` was 1. In `{"N": 4, "N": 5}`, a column `n` was 4, while the exact spelling took the last value, and `SELECT *` refused the line for having another column.

**Cause.** The keys of each copy were visited as they came, and nothing took their values back. Of the keys in another case the first won, even over a copy of itself.

**Fix.** A scan visits a nested object only once no later key has replaced it, and remembers the spelling that a column was read from.

**Test.** `only_the_last_copy_of_a_repeated_key_counts` and `a_repeated_key_in_another_case_is_no_other_column` in `crates/data/datasource/tests/formats/json.rs`.

**Cost.** One small allocation for each object in which a query reads nested keys. The values of an earlier copy still count when types are inferred.
