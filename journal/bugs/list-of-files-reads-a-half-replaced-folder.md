# A list of files read a half-replaced folder

Bug 705, found by an independent model tester of the known issues.

**How it showed.** A sum over files that were named one by one mixed old and new partitions.

**Cause.** Only listings looked for an intent record.

**Fix.** An explicit list looks for one too.

**Test.** `a_list_of_files_does_not_read_a_half_replaced_folder` in `tools/reproductions`.

**Cost.** One `realpath` for each folder of the list, and one `stat` for each root.
