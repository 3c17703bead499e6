# An unfinished partitioned export in S3 was read as a table

Bug 21 of the audit of `bdc434ae`.

**How it showed.** A query over a partitioned export that had failed half-way, or over a glob or one partition of any export, gave the totals of some
files with exit code 0.

**Cause.** The reader looked for `_STARTED` only in a file's own folder, and only among the keys of its own listing.

**Fix.** The nearest `_STARTED` in any folder above a file decides, including the folders above the listed prefix. If `_SUCCESS` may have appeared
only after the files were listed, they are listed again, and a file that the first listing missed fails the query.

**Test.** `an_unfinished_export_in_s3_is_refused_by_whatever_path` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** A second listing for a glob or a partition of one of Tidewater's own exports, or for partition names that sort before `_SUCCESS`. One more
request for each folder above the prefix that cannot be listed in one page.
