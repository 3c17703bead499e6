# Reading Delta and Iceberg tables

**The problem.** Both formats were refused, because their folders hold files and rows that are no longer in the table. Most teams' tables are in one of them.

**The libraries stay in the client.** Both can read rows, but they hold whole Parquet pages, and `iceberg` 0.11 has an older Arrow. So
they only parse metadata, and a table becomes what an explicit list of files already is, plus a column mapping and deleted rows. A worker runs none of
their code. The symbols of `delta_kernel`, `iceberg`, Avro and SQLite add up to under 4 MB of the binary.

## Pruning

| Option | |
|---|---|
| Translate the filter to each library's predicates | Not built. It means two more sets of rules for comparing values, and a mistake in either loses rows silently |
| Keep every file's bounds in memory | A million files with 32 columns would take about a gigabyte, by estimate |
| **Read the metadata again, and run the query's own filter on the bounds** | Chosen. It is [how row groups are pruned](pruning.md) |

The price is time. On a Delta table of a million files, planning took 17 s with no filter, and about 40 s with one, on a loaded machine. It also cannot prune by
Iceberg's `bucket`, or skip whole manifests. `iceberg`'s scan planning does not pass bounds on, so we read the manifests with it and match the deletes ourselves.

Delta's statistics are not exact bounds. Timestamps are cut to milliseconds and long strings are truncated, so both maxima are raised. The tests have a row
that lies above each recorded maximum.

**A wrong first version** pruned by partition values, and then separately by statistics. `price < 3 OR day > '2027-01-05'` then pruned none of nine files, where six could go.
The second pass now sees both.

## Deleted rows

| Kind | Where it is resolved | Why |
|---|---|---|
| Delta's deletion vectors; Iceberg's deletion vectors and position deletes | In the client, to one Roaring bitmap for each file | Workers need one mechanism and not three. A position delete file may cover many data files, and is read once. The bitmaps travel in the [list of files](a-million-files.md), which has no limit of size |
| Iceberg's equality deletes | On the workers, in a hash set | Resolving them in the client would mean reading the key columns of the whole table there |

The set of keys does not spill, and is loaded again for each data file. A table with many equality deletes is refused or slow until it is compacted.

## Iceberg without a catalog

Only a catalog knows which metadata file is current. We take the highest version, and refuse if two files have the highest or the lowest, which is what a lost
race or a table that was created twice leaves behind. One uncommitted file alone at the top cannot be detected. The SQL catalog is one `SELECT`, so it uses `rusqlite`
read-only, and not `iceberg-catalog-sql`, which brings `sqlx`. No real REST catalog was at hand, so that client has met only a stand-in, which PyIceberg's client also accepts.

## The exact rules

The manual of 0.4.0 leaves out these details.

An Iceberg table's folder may hold metadata that was never committed, which is why Tidewater does not guess the current version. A rewritten file of a
Delta table keeps the spelling of its partition's time.
