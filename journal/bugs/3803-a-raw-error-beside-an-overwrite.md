# An overwrite of a partition failed with a raw error beside one of its table

Bug 3803, found by a model that followed up the testers' leads.

**How it showed.** It exited with 1 and "No such file or directory".

**Cause.** Its rows are staged in the table's folder, which the other statement exchanges. Nothing was published, so only the message was at fault.

**Fix.** Such a failure names the folder above the output if that has been replaced.

**Test.** `an_overwrite_of_a_partition_says_that_its_table_was_overwritten_meanwhile` in `tools/reproductions/overwrites.py`.

**Cost.** None.
