# A request failed on an Iceberg table whose former bucket was gone

Bug 4231, found by an independent model tester of [the fix of bug 4130](4130-abandoned-commits-that-were-missed.md), which caused it. No release had it.

**How it showed.** Without `--cluster`, the first try of a request exited with 4.

**Cause.** The look for an abandoned commit lists each folder that the table's log names, and failed with any of them.

**Fix.** A bucket that does not exist has no files, like a missing local folder. One that refuses the listing may have the commit, so it still fails the look.

**Test.** `a_request_changes_an_iceberg_table_whose_former_bucket_is_gone` in `tools/reproductions/undone_writes.py`.

**Cost.** One more listing after a failed one.
