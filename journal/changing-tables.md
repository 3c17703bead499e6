# Changing rows in three kinds of table

## The problem

Late scans, erasures and corrections could only be applied by writing a table again. A hand-written merge of a 1 MB file into 4.8 million rows took 36 s.
The cluster's tables, Delta and Iceberg all needed DELETE, UPDATE, MERGE, INSERT OVERWRITE and OPTIMIZE.

## The options

Only the last was built. The others were reasoned about.

| Option | For | Against |
|---|---|---|
| Deletion vectors and delete files | The least to write | Three encodings, row positions through every operator, and slower reads ever after |
| An operator for MERGE | One job | It needs its own spilling, skew handling and recovery, and its own tests of each |
| **Ordinary queries, and a swap of files** | Inherits memory limits and recovery. Only the commit differs | Up to four jobs, and a whole file is rewritten for one row |

## The design

`sql/src/change` turns a statement into queries. The scan gives each file's number as if it were a partition value, so it costs nothing to read.

1. **Store the source,** unless it is a plain scan. The later steps each read it, and a window or a LIMIT may break ties differently each time. Then a row
   could match in a file that the search had passed over, and be inserted twice. `now()` is fixed for the same reason.
2. **Find** the numbers of the files that have a row to change.
3. **Count,** for a MERGE. More matching pairs than matched rows mean that two source rows meet one row. This needs no row ids.
4. **Rewrite** those files, and swap them in one conditional commit.

A lake commit that loses a race goes ahead if the winners only appended, or if pruning by its conditions gives the same files as before. Otherwise the statement starts again.
This is Delta's WriteSerializable. Under full serializability a steady appender would starve every long change.

Once a commit has been sent, its data files are never deleted, whatever the answer. A retried put can report a conflict with itself.

### In the cluster's catalog

A swap makes a new version, which takes over the files that are kept. The retired version keeps the removed ones until its readers have gone, and a version is never purged before
the one that it took files from. Removing files in place would change what an open reader sees. Sharing them between versions would give repair two lists of holders for one file.

Files are referred to by position, and a swap renumbers them. Both the reconciler's queue and a plan of moves that was proposed before the swap could have named the wrong file.
A second swap of a table is refused when it is submitted, and not at its commit, so that its request id is not spent on a failure.

An INSERT that names its own table in its query is a swap that removes nothing, so two of them take turns. The syntax decides, since a plan may have no scan of an empty table.
It is always a job, however small, because only a job is refused before it spends its request id. A plain INSERT still conflicts with nothing, and counts as having run after the swap.
Twenty tries were too few, since the last of a crowd loses once to each of the others. There are now 200.

The test of this failed once on Iceberg, for `INSERT INTO T SELECT count(*) FROM t`. Each spelling opened the lake table by itself, so the statement could read an older version than the one that its commit checked.
All names of a path now share one listing.
A review found that the syntax was judged before views were expanded, so four inserts through a view of a cluster table added 12 rows in place of 3. It is now judged afterwards.

More tries do not make turns fair. A MERGE runs up to three jobs before its swap, and a check saw one lose for 165 s to 30 quicker changes. So the leader refuses a swap while an older statement on that table is open
and has run more than three jobs, which means that it has started again. The statements' records already say all that, and a dead client's record ends with its lease. A lock would have needed a new kind of log entry,
and a look at the records by each client would have slowed every change. The order is by the clients' clocks, on which no answer depends. Lake tables have no such order.

### In Iceberg

The `iceberg` crate can only append, and its REST client cannot send a commit that was built elsewhere. So a small client of our own replaced that one.
Manifests are rewritten as Avro values, which keeps the fields that the crate does not know. The export computes the partition transforms.
A request id is kept in its snapshot's summary, and also in a property, because snapshots expire.

Files with field ids are not delta-packed, as a precaution for older vectorized readers. That was not tested against one.

## Results

`bench/changes.py`, in seconds. These are single runs on 8 cores, with 4 workers of 512 MiB. DuckDB changes its own database file in place.
Spark ran at another time, on the same cores of a busy machine, and its first steps include warming up. All checksums are equal.

| | Create | Merge 1 MB | Erase a customer | Update a day | Overwrite a day | Insert | Optimize | Update every file |
|---|---|---|---|---|---|---|---|---|
| **20 million rows, 1 GB** | | | | | | | | |
| Delta | 3.32 | 1.07 | 0.99 | 0.51 | 1.09 | 0.24 | 1.71 | 3.57 |
| Iceberg | 3.95 | 1.52 | 1.09 | 0.54 | 1.22 | 0.33 | 1.49 | 4.08 |
| The cluster's | 3.28 | 1.63 | 1.21 | 0.61 | 1.12 | 0.16 | 1.24 | 3.90 |
| Spark, Delta | 39.63 | 14.91 | 10.58 | 4.88 | 5.07 | 0.63 | 23.10 | 25.64 |
| DuckDB | 5.99 | 0.17 | 0.02 | 0.04 | 1.55 | 0.79 | 0.00 | 0.21 |
| **200,000 rows** | | | | | | | | |
| Delta | 0.47 | 0.86 | 0.61 | 0.58 | 0.58 | 0.18 | 0.56 | 0.62 |
| Iceberg | 0.95 | 1.02 | 0.69 | 0.74 | 0.62 | 0.25 | 0.61 | 0.81 |
| The cluster's | 0.22 | 0.80 | 0.39 | 0.37 | 0.41 | 0.11 | 0.16 | 0.44 |
| Spark, Delta | 7.56 | 5.73 | 2.94 | 2.24 | 2.02 | 0.80 | 2.44 | 2.44 |
| DuckDB | 0.36 | 0.07 | 0.00 | 0.01 | 0.33 | 0.03 | 0.03 | 0.01 |

The target of twice DuckDB's time is missed by far wherever few rows change. Of the large Delta merge, the search takes 0.16 s, the count 0.17 s and the rewrite 0.33 s.
A rewrite is limited by the Parquet writer, at about 0.9 million rows a second on a core. The next gains are to count within the search, and to copy untouched row groups as they are.

Those would not reach the target. On 200,000 rows, a DELETE's search takes 0.02 s and its rewrite 0.24 s, and DuckDB's whole statement 0.01 s. Only deletion vectors would spare the rewrite.

Comparing with Spark also found [an older bug that lost data](bugs/vacuum-deleted-escaped-paths.md).

## The exact rules

The manual of 0.4.0 leaves out these details.

Conditions on a table's own columns prune the search for affected files. A change loses no other writer's rows under whichever names it reads its
table. The cluster records its request id before its first job, refuses the id to other SQL or another table, and knows its outcome for 8,192 ids.
Inserts that read their own table take turns, as changes do.
