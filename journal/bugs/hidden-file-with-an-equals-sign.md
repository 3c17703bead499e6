# A file named like `_k=1.csv` was read with its folder

Bug 430, found while checking the fixes for 0.2.1.

**How it showed.** A folder or `*.csv` included the rows of `_k=1.csv`, although files that start with `_` are documented as skipped.

**Cause.** The exception for the folders of a partition column such as `_k` was applied to files too, as it is in Spark.

**Fix.** It now applies only to folders, on a disk and in S3.

**Test.** `a_glob_selects_the_same_files_as_on_a_disk` in `crates/programs/cli/tests/storage/refusals.rs`.

**Cost.** Spark reads such a file. To read it, name it, or spell out the `_` in a glob.
