# Another engine's Delta commit that had lost lines was read without an error

Bug 1916, which the manual of 0.4.0 admitted, and a model's review of known bugs listed.

**How it showed.** A commit that was cut after a line is valid JSON, so a query missed the rows of its last files.

**Cause.** Only our own commits record their number of lines.

**Fix.** The number of a version's files is compared with its `.crc` file, which Spark writes and the kernel has read already. For a plain write of `deltalake`, the metrics in the commit's first line give the fewest
lines that it can have. We did not use Spark's metrics, since we believe that they also count empty files, which it leaves out of the commit.

**What stays.** The protocol requires no count. Without one, a cut commit is byte for byte a valid smaller commit, so no reader can tell.

**Test.** `another_engines_commit_that_has_lost_its_last_line_is_noticed` in `tools/reproductions/lake_faults.py`.

**Cost.** No request. A log that was edited by hand is refused until its `.crc` files are deleted.
