# A killed replacement of a folder inside the table undid a later one

Bug 2725, found by an independent model tester of request records and late deliveries.

**How it showed.** A replacement of the days of `t/month=1` was killed between its swaps. A replacement of `t` corrected one of them, and the next query finished the first over it.

**Cause.** A writer finished the intent records of its own folder and of those above it, but not of those below.

**Fix.** Under the table's lock, it also finishes those between the table and each of its partitions. The inner writer takes that lock too, so none begins meanwhile.

**Test.** `a_replacement_finishes_an_interrupted_one_of_a_folder_inside_its_table` in `tools/reproductions/late_deliveries.py`.

**Cost.** A table with several levels of partitions is listed once more.
