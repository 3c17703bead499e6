# A file that Spark had removed was still read

Bug 741, found by an independent model tester of lake tables.

**How it showed.** A file was added as `/folder/a.parquet`, and Spark's DELETE logged its removal as `file:///folder/a.parquet`. Tidewater read both it and its replacement.

**Cause.** The kernel pairs `add` and `remove` by their text.

**Fix.** If a live file has an absolute path, the log's removals are read too. If one resolves to the same place under another spelling, the latest commit that names the file decides. No checkpoint is written while such a file is listed. The table is refused only if another engine's checkpoint has both actions, and their commits are gone.

**Test.** `a_delta_file_that_spark_has_removed_is_not_read` in `tools/reproductions/lakes.py`.

**Cost.** Tables with absolute paths, such as shallow clones, read their log twice. So does each checkpoint.

**What failed.** Qualifying every path as the log is read, as Spark does, was weighed and not built. Our own removals would then be respelled too, and `deltalake`, which also pairs by text, would bring their rows back.

**Why the refusal stays.** Ordering the two actions by their times was tried on two tables. In one the file was added and removed, and in the other it was then added
again with its old `modificationTime`, as a restore does. `deltalake` wrote the same two actions into both checkpoints, although the tables' rows differ, so any answer would be wrong for one.
`a_checkpoint_with_two_spellings_of_a_file_is_read_without_its_commits` in `tools/reproductions/lakes.py` shows both, and is expected to fail.
