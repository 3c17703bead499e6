# A STRING column got the printed value, and not the file's text

Bug 2453, found by an independent model tester who used the product as a new user.

**How it showed.** `2027-03-28T01:30:00+02:00` was stored as `2027-03-27 23:30:00`, and the version `1.10` as `1.1`, on a night when no word stood in the column.

**Cause.** The column was inferred to be a timestamp or a number, and the cast that storing makes counted as one that the statement had asked for.

**Fix.** A column of text gets the field itself. Where that is not at hand, the statement asks for `types` or a cast. See [storing values](../storing-values.md).

**Test.** `a_string_column_stores_the_text_that_the_file_has` and `a_string_column_takes_no_reprinted_value_without_a_cast` in `tools/reproductions/storing.py`.

**Cost.** A MERGE that stores its source of CSV or JSON now stores the text of every typed column beside its value. Before, whole numbers and dates had none. It was not timed.
