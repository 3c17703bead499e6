# ORDER BY failed on keys that GROUP BY accepts

Bug 130 of the audit of `bdc434ae`.

**How it showed.** Keys of 2 MiB could be grouped on workers of 64 MiB, and ordering them failed with "a row of over 3.3 MiB is too large".

**Cause.** A row is sorted as a key and a payload, so its strings are there twice. The buffers had room for one record, and the sorter
allowed a row a fifth of its memory. Both shrank if the sample had long rows.

**Fix.** The buffers that feed a sort, those of its merges and the sorter itself all accept twice the largest record, with the overhead of
the row format. The memory that is set aside for copies of long rows pays for it.

**Test.** "long: ORDER BY the largest keys" and "long: top K of the largest keys" in `crates/programs/cli/tests/hostile/known.py`.

**Cost.** None.
