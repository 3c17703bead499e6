# With `null=-999`, ` -999` was a number in some batches

Bug 777, found by an independent model tester of file formats.

**How it showed.** The minimum depended on whether another row was blank.

**Cause.** Only the slow parser compared the trimmed field.

**Fix.** A batch that has the trimmed marker takes that parser.

**Test.** `the_stated_null_is_null_in_an_aligned_column` in `tools/reproductions/files.py`.

**Cost.** One more pass over a batch if `null` is given.
