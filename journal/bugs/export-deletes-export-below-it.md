# An export to S3 deleted a finished export below it

Bug 47 of the audit of `bdc434ae`.

**How it showed.** While an export to `totals` was unfinished, another wrote `totals/2027-01-02`. The first then deleted the files of the second, and
left its `_SUCCESS`.

**Cause.** Every key with the name of an exported file was taken for an earlier attempt's, and the check for other keys came after the deletions.

**Fix.** Nothing is deleted if the folder has any key that the owner cannot have written: a nested marker, another name, or a folder that is not a
partition.

**Test.** `an_export_to_s3_deletes_no_file_of_an_export_below_it` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** None. The outer export failed before too.
