# `NULL` after the sample was missing in one column and a word in the next

Bug 771, found by an independent model tester of file formats.

**How it showed.** Five late rows of `NULL,NULL` added a depot.

**Cause.** Late rows of text and of doubles were skipped even in a small table, and the scan accepted any marker.

**Fix.** A table of up to 8 MiB shows its markers in every row.

**Test.** `a_doubt_after_the_sample_is_not_ignored` in `tools/reproductions/files.py`.

**Cost.** None.

**What was rejected.** Failing at any marker that a text column lacked in the sample would refuse Namibia's `NA` in every large file.
