# Listings are sorted, and checked against their prefix

**Problem.** Delta's kernel assumes that a listing is sorted and stays in its folder. A store with another order gave 10 or 11
rows of 12 (bug 1551). One that lists keys outside the prefix made a new table seem to exist (bug 1527).

| Option | Verdict |
|---|---|
| Refuse a store once a page is out of order | Not built. After `start-after`, a page can be sorted and still lack commits |
| Sort what `start-after` returns | Not built, for the same reason |
| List the whole log, then filter and sort | Chosen |

**Cost.** Opening a table in S3 takes one request for every 1,000 files of its log, where it took one for every 1,000 since the
last checkpoint. That was not timed. Other listings were read whole already, and are now filtered and sorted in memory.
