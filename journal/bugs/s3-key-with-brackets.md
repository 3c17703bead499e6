# An S3 key with brackets read another object

Bug 81 of the audit of `bdc434ae`.

**How it showed.** `s3://lake/report[1].csv` read `report1.csv`.

**Cause.** A key with a wildcard character was tried literally only if nothing at all had the glob's prefix.

**Fix.** As on a disk, the location is literal if the listing has an object of that key, or one below it.

**Test.** `a_key_that_exists_is_not_a_glob` in `crates/programs/cli/tests/storage/refusals.rs`.

**Cost.** None.
