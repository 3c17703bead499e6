# An unfinished upload in a pruned partition made a retry exit with 2

Bug 1125, found by an independent model tester, as a lead.

**How it showed.** While `day=3/a.csv.part` existed, a query of day 1 was refused, and so was the retry of one.

**Cause.** The listing refused a file of no known format, before any partition was pruned.

**Fix.** Such a file is listed if it is in a partition and its name has the table's format before a further suffix. It is left out of the sample, and `build_input`
refuses a table that still has it, so no task can read half a CSV file. The list of unreadable files would not do: it compares whole entries, which planning changes.

**Test.** The cases of this number in `tools/reproductions/request_ids.py`.

**Cost.** The file's folder already counts towards the type of its partition column. A file such as `notes.docx` still fails every query.
