# Spark's legacy lists of arrays and of maps were misread

Bug 788, found by an independent model tester of file formats.

**How it showed.** A NULL element counted as a value, and a list of maps made the file corrupt.

**Cause.** The Parquet library takes an annotated repeated group for a struct.

**Fix.** The schema gets the missing third level before the library sees it.

**Test.** `lists_in_sparks_legacy_format_are_read_as_written` in `tools/reproductions/files.py`.

**Cost.** None.
