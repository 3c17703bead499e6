# dbt stored a field of a text file otherwise than it is written

Bug 3230, found by an independent model tester of the latest fixes.

**How it showed.** Where the adapter cast a column to text, `NA` became NULL, the key `-0` overwrote the row of `0`, and `1.10` in a struct became `1.1`.

**Cause.** The fix of [bug 3100](3035-dbt-keys-compared-as-numbers.md) took whole numbers and dates for having one spelling, and looked only at the outermost type.

**Fix.** The adapter calls an unlisted function, `stored_as_text`, which is the conversion that INSERT makes. A part of a nested value has no such text, and is refused.

**What failed.** We first refused every inferred column, which the adapter found by planning a `coalesce` that only those refuse. That also refused a file whose keys are all plain numbers, which an existing test rightly expects to work. No listed function could check the values instead, since all get the field trimmed, and NULL for `NA`.

**Test.** `dbt_prints_no_field_of_a_text_file_into_a_column_of_text` in `tools/reproductions/dbt_columns.py`.

**Cost.** A number for a text field of a struct needs a cast in a run that changes the columns.
