# A glob read files that it should have left out

Bug 268, found while checking the fixes for 0.2.1.

**How it showed.** The same 25 globs were read from a disk and from S3. `t/*/` counted `t/a.parquet` only in S3. `t/_*` counted `t/_y/_temporary/a.parquet` in S3, and `t/_*/*` did in both.

**Cause.** A location in S3 loses its last slash when it is parsed. And a hidden name was accepted if any part of the glob spelled it out, at whatever depth.

**Fix.** A key is matched one name at a time, by the same function as on a disk. Only the part that matches a hidden name can spell it out, and a last slash matches only folders.

**Test.** `a_glob_selects_the_same_files_as_on_a_disk` in `crates/programs/cli/tests/storage/refusals.rs`.

**Cost.** None.
