# A Parquet column without values was exported as INT

Bug 793, found by an independent model tester who worked as a user.

**How it showed.** The folder then refused the next night's text.

**Cause.** A result has no null type.

**Fix.** The null type is remembered like a UUID's, and written again. It fits any column of a folder or a Delta table, at any depth.

**Test.** `a_parquet_column_of_only_nulls_is_not_exported_as_an_integer` and `a_column_without_values_fits_any_destination` in `tools/reproductions/files.py`.

**Cost.** None.

**What was rejected.** Asking for a cast where a new table needs a type would fail loads that 0.3.0 ran. Such a column is still an INT there, as DESCRIBE shows.
