# A second, realistic kind of scans

**The problem.** In the sample scans every shipment has eight scans, far apart, and one customer. A change can gain on
that regularity alone. There was also nothing to join them with.

| Option | Verdict |
|---|---|
| Simulate parcels through a network, in time order | Not built. A file would depend on all the earlier ones, so no machine could make its share alone |
| Reshape the regular scans with SQL, as the benchmark's other inputs are | Not built. It gives NULLs and strings, but no bursts, and it needs DuckDB |
| **Compute each row from its position, through bursts and trailers** | Chosen. `tidewater scans write DIR --realistic` made 48 million in 83 core-seconds |

A block of 256 rows is halved until a coin toss says to stop, which gives bursts without any state. A duplicate is a
pointer to an earlier row. The regular files are byte for byte as they were.

| 48 million rows | Regular | Realistic |
|---|---|---|
| Scans of a shipment: 1st, 50th and 99th percentile | 8, 8, 8 | 1, 7, 16 |
| Columns, and bytes a row | 7, 29 | 14, 52, of which the rollup reads 21 |
| Rows in a row group | 122,880 | 1,048,576 |
| Rows without a shipment, with shipment 0, and sent twice | none | 5%, 5%, 3% |

`shipment_id` stays a number, and `tracking` is the same id as a string, so one table serves both kinds of query.

**What is left out.** These scans have no reference answer that is computed without files, because a shipment's rows cannot
be listed from its number. The benchmark compares with DuckDB. `scans save` makes only the regular kind.
