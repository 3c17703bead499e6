# A long partition value blocked every change of an Iceberg table

Bug 1134, found by an independent model tester of recorded histories, as a lead.

**How it showed.** INSERT, UPDATE and DELETE failed for a value of 300 bytes.

**Cause.** It did not fit a folder's name, although Iceberg's readers take it from the manifest.

**Fix.** Iceberg's folders get the short, plain names that Delta's have.

**Test.** `an_iceberg_partition_value_may_be_longer_than_a_folders_name` in `tools/reproductions/lake_commits.py`.

**Cost.** None.
