# Storing a table: copy the files, or write them anew?

**The problem.** A table's files are the unit of placement and of repair, and its manifest has to fit in one log entry.
Input comes as one huge file, thousands of tiny ones, or CSV.

| Option | What goes wrong |
|---|---|
| Copy every file as it is | CSV cannot be; a huge file lands on one copyset; tiny files swell the manifest |
| Write everything anew | The client encodes every row, and files that were well made lose their encodings and statistics |
| **Cut the input into splits of about 128 MiB. Copy a split that is one whole Parquet file, and write any other anew** | Chosen |

The splits are those that a job would use, so `put` has no cutting code of its own.

A file that is copied is still decoded first. Its footer alone does not show a torn page, and a table that replaced a
good one and cannot be read is worse than a slow `put`.

Measured with 4 workers and 3 copies, on a machine with a load of about 170 on 32 cores, so the times are upper bounds:

| Input | Seconds | Client's peak memory |
|---|---|---|
| 16 million rows in 4 Parquet files, 431 MiB, copied | 2.7 | 25 MiB |
| 10 million rows in 5 CSV files, 754 MiB, written anew | 3.1 | 70 MiB |
