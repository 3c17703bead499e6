# `table get` to S3 passed off an older copy as the present one

Bug 703, found by an independent model tester of the operator's tools.

**How it showed.** After a DELETE of whole files, a second `table get` to the same place exited with 0 and wrote nothing.

**Cause.** The copy was named after the table's last file, which such a DELETE keeps.

**Fix.** It is named by a digest of the schema and of all the files' ids, so the second copy is refused like any export to a folder that is not empty.

**Test.** `table_get_to_s3_does_not_pass_off_the_rows_from_before_a_delete` in `tools/reproductions`.

**Cost.** A copy that 0.3.0 left unfinished must be removed before it is made again.
