# One very long row made a column of numbers text

Bug 781, found by an independent model tester of file formats.

**How it showed.** The maximum of 9 and 100 was '9'.

**Cause.** The search for a column's values took a row that was too long for the end of the file.

**Fix.** It fails, and asks for `types`.

**Test.** `one_very_long_row_does_not_make_numbers_text` in `tools/reproductions/files.py`.

**Cost.** Such a file needs the types of the columns that are empty above that row.
