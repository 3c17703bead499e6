# An overwrite of its own input erased a file that it never read

Bug 2144, found by an independent model tester of the Spark dialect.

**How it showed.** A statement removed duplicates from a partition in place, and a feed added a file meanwhile. That file's rows were gone, with exit code 0.

**Cause.** Nothing compared the old folder with what the query had listed.

**Fix.** The folder's files are noted before the input is listed. If the statement reads the folder, they are compared under the lock, and again after the exchange, which is undone if they differ. Other programs take no lock, so only the second look is conclusive. A client that is killed between the exchange and its undoing can still lose a file that arrived in the moment before the exchange. [One publisher](../one-publisher.md) has the design.

**Test.** `an_overwrite_that_reads_its_folder_fails_if_that_has_changed` and `a_file_that_arrives_just_before_the_exchange_is_kept` in `tools/reproductions/overwrites.py`.

**Cost.** Every overwrite walks its old folder seven times, and reads the small files once. One that reads the folder reads those twice more.
