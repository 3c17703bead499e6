# A Delta commit whose file was empty was skipped

Bug 269, found while checking the fixes for 0.2.1.

**How it showed.** With one commit's file cut to no bytes, a query left out that commit's rows, with exit code 0. A missing file, or one that is cut within a line, was refused.

**Cause.** The kernel takes an empty file for a commit with no actions. Writers put at least `commitInfo` into each.

**Fix.** A version is refused if a commit that it is rebuilt from is empty, for reading and for writing. The message says how to go on without that commit.
A file that is cut exactly at the end of a line is a valid commit, and is still read.

**Test.** `a_delta_log_with_an_empty_commit_is_refused` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** Such a table is refused until the file is repaired or a later checkpoint exists, although `deltalake` reads it.
