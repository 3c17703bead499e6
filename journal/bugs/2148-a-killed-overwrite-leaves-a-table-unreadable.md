# A killed dynamic overwrite left its table unreadable

Bug 2148, found by an independent model tester of the Spark dialect.

**How it showed.** After a kill between two swaps, every query of the table was refused until the next write.

**Cause.** Only a writer could finish an intent record.

**Fix.** A query finishes it too, if the record is its own user's. Otherwise it reads the folder if all partitions are new or none is. Another user still gets a refusal for a folder that is half replaced, since the staging folder is closed to readers. So does a list of single files, which may lack a partition that is still to be added. [One publisher](../one-publisher.md) has the design.

**Test.** `a_query_sees_all_of_an_interrupted_overwrite_or_none` in `tools/reproductions/overwrites.py`.

**Cost.** None, unless a replacement was interrupted.
