# LIKE and `split_part` saw `1.10` as `1.1`

Bug 958, found by checking the fixes of sampled types with variations.

**How it showed.** `ts LIKE '%T10%'` found no row of a file of ISO timestamps, and `strptime` of them was refused.

**Cause.** Only local notations counted as rewritten, although padded fractions, `TRUE` and most timestamps print otherwise too.

**Fix.** Such a column is read as text if the statement only searches, cuts or parses it. If it needs the type as well, it is refused.

**Test.** `text_functions_see_standard_values_as_they_are_written` in `tools/reproductions/sampled_types.py`.

**Cost.** `SELECT * … WHERE ts LIKE …` on such a file needs `types`.

**What was rejected.** Refusing casts and `concat` too. They are how a typed value is formatted.
