# A function of text changed a column's type

Bug 1240, found by checking the code against the rule that types do not depend on the statement.

**How it showed.** `SELECT day` gave 2027-01-31, and `SELECT day, split_part(day, '.', 1)` gave `31.01.2027`. In 0.3.0, `unix_timestamp(day, 'MM.dd.yyyy')` ignored its pattern.

**Cause.** A parsed column was read as text for the whole statement.

**Fix.** [One type for each column](../one-type-for-a-column.md).

**Test.** `a_column_keeps_its_type_beside_a_function_of_its_text` in `tools/reproductions/sampled_types.py`.

**Cost.** A program that relied on getting text there needs `types`.
