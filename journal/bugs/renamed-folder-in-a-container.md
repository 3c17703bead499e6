# A worker with other mounts missed an older folder that was renamed in

Bug 883, found by an independent model tester of the known issues.

**How it showed.** A job mixed two versions of a file of the same size and time.

**Cause.** A folder counted as renamed only if its change time differed from its modification time. A new entry, such as `_SUCCESS`, made them equal.

**Fix.** A rename sets the change times of both the folder and its parent, which nothing can hide. A worker's own copy is refused if both are newer than the listing.

**Test.** `a_copy_on_another_machine_must_be_older_than_the_listing` in `crates/data/datasource/src/file_stamp.rs`.

**Cost.** A worker with its own copy fails the job if a folder on the path and its parent both get new entries meanwhile.

**What was rejected.** Stamps for the files of lake tables. They would cost a `stat` for each file, and neither format ever gives a file's name to other bytes.
