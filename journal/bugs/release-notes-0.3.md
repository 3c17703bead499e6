# The full notes of releases 0.3.1 and 0.3.0

These notes give every upgrade step of the two releases, and every case in which 0.3.0 or 0.2.1 may have left wrong data.
Where [the changelog](../../CHANGELOG.md) of a later release differs, follow that. In particular, a cluster of 0.3.0 reaches 0.4.0
[with an outage](../../docs/operations/upgrading.md#from-an-older-format), and not one worker at a time.

## 0.3.1

This release only fixes bugs. **Some of them lost data, gave wrong answers or leaked keys.** Go through
[the upgrade](#before-you-upgrade-from-030), and then [check what 0.3.0 has left](#what-to-check-after-030).

### Before you upgrade from 0.3.0

1. Make the changes below that affect you.
2. [Upgrade the workers one at a time](../../docs/operations/upgrading.md#rolling-upgrades), and then every client and gateway. A client writes partitioned or converted exports itself while no worker has its release. Each process of 0.3.0 keeps its bugs, so restore no worker from a backup meanwhile.
3. **Run `tidewater cluster finalize`.** Many fixes to request ids, names of tables, recovery and the checks of input start only then. Until then, a large result is also stored in the cluster before it is exported.
4. Drop any `tidewater_temporary_` table that `table list` still shows. A killed client of 0.3.0 has left it.
5. Take new backups. Older ones from `table get` lack a declared `TIMESTAMP` or `CHAR(n)`, and `recover` may not notice that a data folder of 0.3.0 is a backup.

Retry a request of 0.3.1 only with a client of 0.3.1. The old one refuses it if it changes a lake table, uses a view or a macro, or has restarted.

#### Clusters

- `cluster init` waits for all `--peers` of its workers. Name those that will start later with `--without`.
- An empty worker no longer ends [the wait of a rebooted member](../../docs/operations/failures.md#a-restart-while-others-are-down). If its disk is lost for good, start it once with `--replace-lost-disk`.
- A worker whose data folder was copied restarts as after a reboot, so move folders while all members are up.
- `recover` counts a copied or restored data folder only with `--trust-copies`.
- `recover` counts the logs of earlier runs only with `--stopped-since TIME`. Add it to the last run of [a recovery that merges several machines' outputs](../../docs/operations/recovery.md), or that exits with 1. Collect again the logs in an output of 0.3.0.
- A worker exits if its `--memory` is too small for the list of tables. A second drain is refused unless both fit.
- `cluster up` refuses a copy of a local cluster's folder while the original runs.
- `table list` leaves out temporary tables.
- Copy `deploy/prometheus/alerts.yml` again. Its rules missed dead members that the cluster had removed.
- If you come straight from 0.2, start a cluster's only worker once with `--trust-disk`. `cluster up` does so itself.

#### The gateway and Spark

- A gateway with `--allow-path` needs `--allow-catalog URL` for each REST catalog that no `--table` names. A glob in S3 must start below an allowed prefix.
- A gateway needs `--allow-path` if its tables have links, or lake data files, outside their own folders.
- A prepared `executeUpdate` or `executeBatch` cannot replace a table from itself. Use `execute`, as for an `INSERT`.
- Begin to fetch a large result before you close its prepared statement, or within 2 s.
- **Unless Spark's master is local, set `spark.authenticate` and `spark.network.crypto.enabled`.** Otherwise the plug-in starts no workers beside the executors, and Spark runs every aggregation.

#### Scripts and exports

- `state` in `job list`, `job show` and `--report` may be `unknown`, where it was `failed`. `job wait` waits for the whole statement, and exits with 4 for that state.
- Take the new `examples/nightly.sh`, since the old one stops at that state, and the new `month_to_date.sh`, which reads all days once more.
- Take the new `examples/pipeline/night.sh`, but finish a begun night with the old one, or its uploads are refunded twice. Each run applies every night's erasures.
- A shell that reads a script exits with the failed statement's code, and not always with 1. An output whose disk is full gives 3 or 1, and a gateway whose port is busy 3. Both gave 2.
- Give each change to a lake table its own request id. The cluster refuses one id for two tables.
- With `--cluster`, an export with `--request-id` always runs as a job, so the cluster must be up.
- `--replace-partitions` refuses text such as `'01'` beside the folder of the number or time that it may mean. Outside UTC, it refuses instants for folders whose names have no offset. Cast the column, or use UTC for a folder of instants from 0.2.0.
- `--replace-partitions` pads text for a `CHAR(n)` column of a folder that 0.3.1 wrote, and refuses longer text. A partition column whose names have no padding refuses a `CHAR` of another length, so `rtrim` it.
- `--output 'DIR#format=delta'` is refused. Write `--output-format delta`.

#### SQL

These are refused, since 0.3.0 guessed or ignored a part:

| Refused | Write |
|---|---|
| `INSERT INTO 't'`. Text in single quotes is always a path | `INSERT INTO "t"` |
| `public.t` for a temporary table | `t` |
| `CREATE SCHEMA s` beside a table called `"s.x"` | Another name for that table |
| `USING (t.id)`, `public.alias.id` | `USING (id)`, `alias.id` |
| `INSERT INTO t (address.city)` | The whole column |
| `DATE "2027-01-31"` | Single quotes |
| A `UUID` column in `CREATE TABLE` | `STRING` or `BINARY` |
| `CHAR(n)` or `VARCHAR(n)` inside a new column's array, map or struct | `STRING` |
| Structs with different field names in a `CASE`, a union, an array, a map, an `UPDATE` or a `MERGE` | The same names, or a cast, which matches them by position |
| A zone in `from_unixtime` | `from_utc_timestamp` |
| `doc ->> n - 1`, or a comparison directly after a `BETWEEN` of Booleans | Parentheses |
| `PIVOT` directly after a join | A subquery |
| Two equal generators in a select list | Both in `FROM` |
| Grouping sets with both a column and its alias | One of them |
| An integer parameter in `ORDER BY ?` or `GROUP BY ?` | The position itself, or a cast |
| Saving a column `"s.x"` beside a struct `s` with that field | Another name |
| A password in a view's path | Credentials in the environment |
| Strings beside a `DECIMAL(p,0)` in a comparison, a union, `greatest` or `least`, at values from 2^53 on | A cast of one side |

**These change without a message,** as do the [answers that were wrong](#answers-of-queries):

- Ties in windows and `DISTINCT ON` are broken by all the columns of `FROM`, so another row may win, and all those columns are read. On a wide table, select the needed ones in a subquery.
- A join whose key can fail, as a cast can, may read both sides twice. `TRY_CAST` avoids that.
- `--save` and the `table` commands read names as SQL does, and `table put` needs the spelling that `table list` has. `table put s.x` creates the schema `s`, so write `table put '"s.x"'` for a name in `public`.
- `a.b` without quotes is the field `b` of `a`, even if there is a column `"a.b"`.
- A column that was declared as `TIMESTAMP` has instants in every session, and so have its copies. Inside an array or a struct, such a value has a zone.
- In a table created after `cluster finalize`, `VARCHAR(n)` and `CHAR(n)` refuse a longer string, and `CHAR(n)` is padded. `CHARACTER VARYING(n)`, `NVARCHAR(n)` and `STRING(n)` mean `VARCHAR(n)`. Declare `STRING` to take any.
- A `sum` inside a struct or an array has Spark's type. A saved or exported `sum` computes as the sum did, so one of integers gives a DOUBLE when it is divided. That was a DECIMAL(38,6), so write `round(g / n, 6)` for an output that has such a column.
- `struct(f(x).city)` and `struct(m['city'])` name their field `city`, where it was `col1`.
- JSON functions extract a fraction as a double, as in DuckDB and Spark. So `1.50` is `1.5`, `1234567890123456.78` loses its last digit, and `get_json_object` gives `1.23456785E7` for `12345678.50`. `from_json` with a DECIMAL keeps every digit.
- In `from_json`, an element that does not fit makes its whole array or map NULL.

#### Input

The message for a refused [CSV or JSON file](../../docs/guide/csv-and-json.md) names the option that settles it. Most of [the files that 0.3.0 misread](#csv-and-json) need one.

- A column such as `31.01.2027` or `1,5` needs `types` before any use as text but parsing, a cast included. It keeps its type beside `strptime` or `replace`, so give `types=day:VARCHAR` to get text from `SELECT *, strptime(day, …)`.
- LIKE, `substr` and other functions of text get a field as the file has it. An aggregate, a group's key or an array's element has no such text, so `substr(max(seen), 1, 13)` needs a cast to STRING.
- The keys of a JSON object have the types of columns, so give `types=NAME.FIELD:VARCHAR` to keep `"9"` as text. **A load into a folder or a Delta table that 0.3.0 made from such JSON needs that.** Such strings in arrays stay text, and need a cast or `types` to be ordered.
- JSON keys that differ only in case are one column, and `[1.5, "NaN"]` is an array of doubles.
- A CSV key with both `1.2` and `1.20` needs `types` to be grouped or matched.
- `SELECT *` needs `header=true` if a column's name is also one of its values, and only one column has numbers.
- A CSV file needs `totals=keep` if a row labelled `Total` or `All` could be the sum of those above, or a last and only `All` their mean.
- `chmod` or `cp -al` of a job's input always restarts the statement. With a request id or `--detach`, it fails a job of over 1 GiB or 10,000 files, and any job before `cluster finalize`.
- A collation inside an array or a map, or in a file outside the schema's sample, needs `types` like any other.
- An export keeps nested UUID, JSON and duration types, and the null type. Cast nested UUIDs to BINARY for Spark.

#### Delta and Iceberg

- **A Delta TIMESTAMP partition without an offset, as Delta before 3.3 logs it, is refused in UTC too.** Add `#writer_zone=UTC`, or its writer's zone, to the path. Before `--replace-partitions`, run `INSERT OVERWRITE t SELECT * FROM t` once with that option.
- A `DELETE`, an `UPDATE` or a `MERGE` of an Iceberg table restarts after an append that it could have matched. To overlook appends, set `write.merge.isolation-level` and its like to `snapshot`.
- An insert into an Iceberg table with defaults must give every column. `ADD COLUMN` refuses a name that the name mapping has for an earlier column.
- A Delta table takes no write if it has a writer feature that Tidewater does not know, or [files of 0.2 that must be rewritten](#lake-tables). One with `delta.enableChangeDataCapture` takes only inserts. A NULL struct cannot be inserted if it has a `NOT NULL` field.
- `_version` in `partitions(t)` changes once for an Iceberg or column-mapped Delta table with an array or a map.

#### dbt, Python and the shell

- Remove `predicates`, `persist_docs` and materialized views from dbt projects. They are refused.
- A seed's types are inferred at each load, so fix them with `column_types` where that matters. Times with nanoseconds need it.
- A seed's times with `Z` or an offset make a TIMESTAMPTZ column, where they were local times of the profile's zone. In a UTC profile, `column_types` with `timestamp_ntz` keeps the old column for times with `Z`.
- A seed's first line may not be blank. 0.3.0 then stored its header as a row.
- A seed's numbers must be plain, unlike `1,000`, `1,5`, `50%` or `2024_01`. To keep such text, give its column the type `string`.
- An incremental run fails if a column's new type could be rounded in the table's, or at a value that the table's would not hold. Cast the column in the model.
- `dbt.safe_cast` gives NULL for a bad value, where it failed.
- A `SET TIME ZONE` at the end of a Python call or a dbt hook is refused. Set `time_zone`.
- Python's `retryable` is true after a possible write only if the call has a `request_id`.
- After a refused `BEGIN`, the shell runs nothing until `ROLLBACK` or `COMMIT`. With `TERM=dumb`, it refuses a line of 4 KiB. On other terminals, `Ctrl-\` cancels a statement, where it ended the shell.

### What to check after 0.3.0

Upgrading repairs nothing that was already written. Unless an entry says otherwise, run the statement again with a new request id, or compare its table with the source, and rebuild what you made from it.

#### Keys and private data

- **Replace a gateway's Iceberg credentials if it had `--paths-in-sql`,** and the key of any local cluster under its `--allow-path`. Its users could get both.
- A gateway's users could read files that links in a table's folder led to, or a relative path that was spelled like a `--table`. They could learn the names of S3 objects outside the allowed prefixes.
- The Spark plug-in gave each application's keys to anyone who could reach or watch an unsecured Spark RPC. Other local users could read results in `stagingDir`.

#### Statements that changed the wrong rows

Check the row counts of these tables. A lake table's older versions still have the rows.

| If you ran | Then |
|---|---|
| A subquery that read a struct's field, a name like `public.orders.id`, a view, or a JSON key or Parquet column that the sample lacked | It could take the enclosing statement's column, so **a `DELETE` or an `UPDATE` could change every row** |
| A statement in the shell, typed while another ran, or with `TERM=dumb` on a line of over 4 KiB | **It could lose its `WHERE`.** `~/.tidewater_history` shows what ran |
| Statements in the shell after Ctrl-C, or between `BEGIN` and `ROLLBACK` | They could be committed |
| A match of strings with ids of over 15 digits | The ids were rounded, so a `DELETE` or a join met their neighbours too |
| A copy and then a `DELETE` of the rows that a window with ties chose, or a `LIMIT` without `ORDER BY` after a join or a subquery | The two could choose different rows |
| A change that read other tables during inserts, as when deleting orphans | It could judge new rows by an older state of those tables |
| A change to a cluster table with a column `"s.x"` beside a struct `s` | Rewritten files lost that column. Without quotes, `s.x` read the column and not the field |
| A change or a `DROP` of a temporary table that had expired, or whose name another client had given to a remembered table | It could reach the lasting table |
| A change to a remembered table whose name was given another path meanwhile | It could change the old table |
| `CREATE SCHEMA s` beside a table called `"s.x"` | The schema took it in, and still has it. Check `information_schema.tables` before `DROP SCHEMA … CASCADE` |
| A statement with both `t` and `'t'` | It read the path twice |
| `--save Totals` or `--save public.totals` beside `totals` | It could make a second table. Look for such pairs in `table list`, and drop or rename one |
| `INSERT OVERWRITE` of a partition given as a typed NULL | The old rows stayed |

#### Writes that were lost or repeated

| If | Then |
|---|---|
| `--replace-partitions` was finished late, by a retry or by `job wait` | **Older rows could replace a later request's partitions.** A tiny export that refilled an emptied output had a new `now()` |
| `job wait --output` wrote to a Delta table | It appended what its statement was to replace |
| An export read the Delta table that it appended to, beside a `DELETE` | Deleted rows could come back |
| You left out `--partition-by`, as a refusal advised, for a Delta table without partitions | `--replace-partitions` replaced every row |
| Partitions were replaced outside UTC, once with local times and once with instants | Another hour was replaced |
| A partition value was text such as `'01'`, or a `CHAR(n)` whose folder had no padding | It got a second folder, and its rows count twice. Remove the older one |
| A request id was reused after its view or macro had changed, or with input that did not fit its lake table | It could exit with 0 and run nothing |
| You repeated a write that `job show` or the gateway listed as `failed`, that Python called `retryable`, or for which the shell or another attempt with its request id exited with 1 | **The first may have committed too.** Look for two commits in the table's history, or for repeated rows |
| `job wait` confirmed a change whose client had died | It may never have committed |
| A lake commit's reply was lost, or an `INSERT` met a change of leader on a very busy cluster | It could be applied twice |
| Concurrent changes read their lake table under a second name, through `partitions(t)`, or with a pattern or a `LIMIT` from a subquery, or an Iceberg `MERGE` ran beside an append | Rows could be lost or repeated. Look for repeated keys |
| An Iceberg catalog's address answered 301 or 302 | **Each change said "Committed" and did nothing.** Give the final address, since such a change now fails |
| A JDBC batch replaced a table from itself | It ran once |
| `table get` went to the same place in S3 twice | The copy could keep deleted rows |
| A local disk was failing | A replacement of a folder without partitions could exit with 0 and write nothing. A tiny export, or partitioned files in S3, could be damaged, which Tidewater's queries notice by their checksums |

#### Saved tables and recovery

- **A save could be confirmed with one replica or none,** if a worker was restored from a backup while it ran. `table list` shows too few replicas.
- **A cluster could go back to older tables** after an old or damaged disk was started beside an empty worker, or with `--trust-disk`. Repeat the saves from just before that start.
- `cluster init` could found a second, empty cluster while members of the first were off.
- Commands for a copy of a running local cluster could change the original, for a few seconds after `cluster up`.
- **`recover` could exit with 0 and old tables:** from a backup, into a used output folder, or after a failure domain with a majority was split while the other members were down. It could also miss a last `DROP TABLE`, or a statement with `IF [NOT] EXISTS` that exited with 4 and then with 0.
- After `recover` and `table put`, the retry of an `INSERT` ran a second time.
- A table that was put from a folder such as `backups/day=…/t` or `backups/t/day=…` has an extra column. If 0.3.0 wrote a backup of the second kind, rename its folder before you put it.

#### Lake tables

To *rewrite* a table, run `INSERT OVERWRITE t SELECT * FROM t` after the upgrade.

| Table | What may be wrong | What to do |
|---|---|---|
| Delta, with a letter outside ASCII in a partition value | **Spark's `VACUUM` deletes such files of 0.2.** After `deltalake` changes those of 0.3.0, rows come back or count twice | Check those partitions, and rewrite it |
| Delta, with partitions of times that were logged outside UTC without an offset | They were read as UTC, so **a change or a copy moved those times** | Compare them in Spark with the version before |
| Delta, with TIMESTAMP partitions that 0.3.0 wrote | A dynamic overwrite by Delta 4.0 keeps their old rows | Rewrite it first |
| Delta, with `delta.checkpoint.writeStatsAsStruct` | Timestamps outside 1677 to 2262 have wrong bounds, so Spark's filters miss them | Rewrite it |
| Delta, with a retention that is not spelled `interval N unit` | A checkpoint keeps removed files for only 7 days | Delay `VACUUM` while you need older versions |
| Delta, exported with `--time-zone` | Local times in a struct, a list or a map were taken for UTC | Export them again |
| Delta, with absolute paths | A file was still read after Spark had removed it | Run those queries again |
| Delta, exported through a link that was changed meanwhile | Queries name a missing `tidewater-` folder | Move it back from the other table |
| Either, with dates before 1582 in files that 0.3.0 wrote | Spark's LEGACY rebase mode moves them | Rewrite it |
| Iceberg, moved or renamed during a change, or behind a proxy that sent a commit twice | **It lists missing files,** so queries fail | Roll back to the snapshot before |
| Iceberg, renamed just as the reply to its `CREATE TABLE AS` failed | Its files were deleted, or a second table shares them | Create it again |
| Iceberg, changed by 0.3.0, with imported files or a nested `uuid` or `fixed` | Spark or PyIceberg cannot read it | Rewrite it |
| Iceberg, with files imported after equality deletes, after `ADD COLUMN`, or before a column took a dropped one's name | **Their rows were read and rewritten wrongly** | Compare it with those files |
| Iceberg, with a column's default | An insert that left the column out stored NULL | Update those rows |
| Iceberg, with the metrics mode `full` | The bounds of long strings are no values of their files | Rewrite it |

#### Stored values

- Rows that were inserted outside UTC into a cluster table's `TIMESTAMP` column are off by that zone's offset. Copies of such a column have local times, so create them again if clients read them outside UTC.
- A `MERGE` whose source had a join, a window or an aggregate could lose leading zeros or zones. Any `MERGE` could store a duration in the wrong unit, or one field of a struct as another.
- `VALUES` with a subquery lost the fractions of its other rows. `INSERT INTO t (address.city)` set the column `city`.
- A saved or exported `sum` rounds the decimals that it is compared or combined with. Save such tables again, those of Delta and Iceberg too.
- In a saved copy of Spark's `CHAR(n)`, `code = 'a'` sees the padding. Save it again.
- A duration in a struct or an array became a number in a small save or a `table put`. Exports made bytes of nested UUIDs, and a column declared as `UUID` holds text.
- A view with a relative path follows each reader's working folder. Create it again.
- Strings in a script that was piped to the shell lost backspaces, and each CR before an LF.
- **Run `dbt seed` again.** It could round numbers, move local times, cut nanoseconds, drop carriage returns, or leave part of the rows. It stored a blank line as a row of NULLs, `1,5` as 15, `50%` as 50, and in a lake table `02134` as `2134`.
- **Rebuild dbt models** that use `dbt.datediff` (it counted whole units), `dbt.type_float()` or `translate_type('float')` (32 bits), `dbt.listagg` with a limit (it counted NULLs), `predicates` or a hook with `SET TIME ZONE` (both ignored).
- **Refresh incremental dbt models whose types change between runs.** A column that began as `NULL` or `0` stored a later 1.5 as 1, a FLOAT rounded long integers, and a DATE cut a string's time. A model that failed while changing to a view lost its table.
- A repeated night of `examples/pipeline` could bring back erased shipments.

#### CSV and JSON

- **`1.200` could be read as 1.2:** between semicolons with `types`, under `TRY_CAST` or beside a `replace` of another column of its name, and between tabs beside dates such as `31.01.2027`. Check the sums. Give `decimal`, and `null` for a bad cell.
- **Rows were miscounted.** A total in the first row or labelled in a later column, pandas' `All`, and a line of dashes below the header were data. A first row such as `Oslo,unknown` was a header, and `1,5;2,5` without one was split at its commas.
- **Codes were changed.** `6.1.7601` became a date, and `2027-01-31 16:00-20:00` an instant. The versions `1.1` and `1.10` were one number. The constant `'007'` became 7 beside JSON's quoted numbers.
- Functions of text saw the rewritten value: `1.5` for `1.50`, or `2027-01-31` for `31.01.2027`.
- A column without values rounded the long numbers that it was combined with, as in a union with a file that has only a header.
- Quoted whole numbers and local dates inside JSON structs and arrays were ordered as text, as were numbers in an array that the sample saw empty.
- JSON values could be left out: a key in another case, and after the sample a field under `s.*`, a key such as `"log.level"`, or an array in an object's place. A map had the first value of a repeated key.
- A local time that the clocks repeat was the later instant, and a padded `null` marker was not always NULL.

#### Answers of queries

| Subject | What could be wrong |
|---|---|
| Times | `AT TIME ZONE` of a computed time or with a column's zone, `timestampdiff` of strings with offsets, `date_bin` without an origin or of local times outside UTC, `sequence` across a change of the clocks, and `from_unixtime` with a zone |
| Numbers | `round` and `trunc` of floats or of days, and a `sum` of days, or one inside a struct or an array, beside a decimal |
| Aggregates | `arg_min` and `arg_max` by a row or an array with a NULL, `string_agg(DISTINCT …)` of numbers, `percentile_disc` of a fraction such as `5 / 6`, and an array of percentiles or a correlated bitmap of no rows |
| Order | `OVER ()` beside another window, and `unnest` in a select list, over an ordered subquery |
| `PIVOT` | Of floats, after a join, or beside `timestampdiff` |
| Names | A quoted alias without `AS` after a column such as `text`, `new.address.*` beside `old.address`, `JOIN UNNEST` in a subquery, a macro as a key of `DISTINCT ON` or `ORDER BY`, and a macro's parameter called `current_date` |
| Sets | Two `EXCEPT`s of `VALUES`, and `ROLLUP` of a column and its alias |
| Nested values | `concat` of a NULL array, a nested default of `lag`, two equal generators, structs with different field names, and nested UUIDs compared with text |
| JSON functions | A text with a bare `NaN`, a cast of `doc -> key`, the microseconds of a nested time in `->>`, and seconds as a time in `from_json` |
| Parquet | Durations of two units in arrays and maps, Spark's legacy lists of arrays or maps, and collated strings that were nested or outside the sample |
| Folders | A file that `cp -p` overwrote or a rename replaced during the job, files that Databricks had removed from a folder that it then left empty, and a half-replaced folder read by a list of files or by the Spark plug-in |
| Python | `to_pandas` of nested integers above 2^53, and calls after one that ended with `SET TIME ZONE` |

[The notes on each bug](README.md#the-bugs-of-030) say exactly when it struck, and have the rarest cases.

### Other fixes

- **Requests.** `job wait`, `job show` and `job cancel` find a change by its request id from its start. Such a change restarts if it loses a race, and a slow one is not starved by quicker ones. `job wait` can publish a killed client's direct output for an hour, and exits with 0 if the folder has those files already. `CREATE TABLE IF NOT EXISTS` succeeds if it loses a race.
- **Memory.** Workers stay within their cap in a join with a hot key on hundreds of workers, and the leader does with very many files, views or small jobs. Many window calls or ordered aggregates, sorts of 1,000 columns, sparse JSON, millions of equality deletes and exports to tmpfs no longer run out of memory.
- **Jobs.** Running tasks continue under a new leader. A job waits five minutes for S3, and 90 s for the holders of its input to restart. One that cannot fit on the disks, or whose passes cannot end in time, fails early with its sizes. A lost broadcast no longer hangs a job. `--time-limit` covers tiny statements.
- **Members.** A drain ends although it began during a save, or a link between two followers is broken. A member stays in `cluster status` while its vote counts, and a failed `cluster remove` takes no effect later. The scrub goes on where it stopped. A slow reader keeps only its own version's files.
- **Recovery.** `recover` also writes views, macros, schemas and remembered tables to `definitions.sql`, and the request ids of saves move with the tables.
- **SQL that was refused:** `JOIN UNNEST … ON`, `.*` of a computed struct, `s.x` after `GROUP BY s`, a field of a macro's parameter, `SET n = DEFAULT`, long chains of `FULL JOIN … USING`, `sum`, `avg` and `median` of durations, a percentile with a repeated grouping set, `date_trunc` outside the years 1678 to 2261, `kg <> 'NA'` on numbers, and a large `information_schema`.
- **Tables.** `OPTIMIZE` joins files that have different holders, and works in a full catalog. A Delta table that Tidewater has created can gain a `TIMESTAMP_NTZ` column, after which its readers need the feature `timestampNtz`. An Iceberg partition value may be longer than a folder's name. An unfinished upload such as `day=3/a.csv.part` no longer fails a query that prunes its partition.
- **Monitoring.** A request that writes nothing no longer ends another's alert, and a failed Flight SQL change to a lake table raises one. Alerts for Iceberg tables name the catalog, so dismiss older ones. The page shows a change's affected rows and whole time, and cancels any of its jobs.

## 0.3.0

### What is new

- **Every query is one job on the workers,** with joins, windows and sorts of any size.
- **Recovery reaches back less far.** Costly shuffle data gets a copy, a stopping worker hands its data over, and weaker machines get less work. A shuffle may be larger than the disks.
- **Spot fleets need no operator.** Dead members are removed automatically, and any number of [elastic workers](../../docs/operations/elastic.md) may be lost.
- [Priorities, cheaper small queries and a token for each user](../../docs/operations/sharing.md). The web page searches, draws and cancels jobs.
- [`DELETE`, `UPDATE`, `MERGE`, `INSERT OVERWRITE` and `OPTIMIZE`](../../docs/guide/changes.md), on cluster, Delta and Iceberg tables.
- [Arrays, maps, structs and JSON](../../docs/reference/nested.md), PIVOT, and [exact month-to-date distinct counts](../../docs/guide/month-to-date.md).
- Views, macros, schemas, temporary tables, `tidewater shell`, and [an adapter for dbt](../../docs/guide/dbt.md).

### Before you upgrade from 0.2

**Stop every worker, upgrade the workers and the clients, and start them again.** 0.3 opens the data folders of 0.2.0 and 0.2.1, but does not talk to those releases. Open jobs fail, and [there is no rolling back](../../docs/operations/upgrading.md#from-an-older-format).

#### Clusters

- `tidewater node` needs `--credentials` or `--open`, on loopback too. In 0.2, any local user could read and change such a cluster.
- `--cluster DIR` works only for the folder's owner. To name a local cluster by address, add `--credentials DIR/local-keys`.
- Data folders become private, so run backups as their owner. Run `chmod 600` on the gateway's token file.
- Found a new cluster with `tidewater cluster init`. `run` and `cluster up` do that themselves. To start a local cluster afresh, delete its whole folder. A retired worker rejoins only if its `--peers` name a member.
- A cluster of one or two workers keeps its size, and no other shrinks below three. Grow it, and let drains end, before you upgrade. Delete any backup from when a cluster had one worker, because it could lead alone.
- Dead members are removed after at most 5 minutes, and return under a new id. A drain is refused if a table would lose a replica, so add a worker first.
- The default failure domain is the running kernel, so containers on one machine refuse to save. Give `--failure-domain` to virtual machines that were resumed from one memory snapshot.
- Replace `--patience`, `--label` and `--copies` by `--leader-timeout`, `--failure-domain` and `--replicas`, in settings and variables too.
- A seccomp filter that denies `userfaultfd` must return an error. Under systemd, set `SystemCallErrorNumber=EPERM`.
- `recover` exits with 1, and writes to `unconfirmed/`, if the missing logs could have a later save.
- Workers' metrics have the new label `role`.

#### SQL

- Joins, windows, sorts and plain scans run on the workers, so give those `--allow-path` or the keys for S3. Rows arrive when the job ends, and `--output` may have many files. The strings of one joined or sorted row may take a sixteenth of a task's memory.
- Without `ORDER BY`, windows, `DISTINCT ON` and unions no longer follow the input's order. Write the order that you need.
- A filter on a scalar subquery makes tasks for every file. On a table of very many files, write a constant.
- A statement has at most 4,096 stages. Save parts of a larger one as tables.
- Each [function](../../docs/reference/functions.md) follows one reference engine, and fails where that fails. Run your queries once:
  - `LIKE` with `\%` or `\_` needs `ESCAPE '\'`. In `regexp_replace` with options, write `\1` for `$1`. Rust's own regular-expression syntax is refused.
  - `strftime` and `strptime` take only DuckDB's fields, so write `%Y-%m-%d` for `%F`.
  - `CAST` refuses `'20270101'` as a date, `'on'` as a Boolean and `'6:30 PM'` as a time, and `TRY_CAST` gives NULL. `7.5 // 2`, `LIMIT 2.6` and `INTERVAL '.5 minute'` are refused.
- **Some values change without a message.** `%z` prints `+02`, and `%f` six digits. `%x`, `%c`, `%g`, `%n`, `%Z` and the century of `%y` are as in DuckDB. Outside UTC, `strptime` without a zone gives a timestamp without one. Casts to `TIMESTAMP(0)` or `(3)` round, as do fractions of years in intervals. In `regexp_like`, `regexp_extract`, `regexp_count` and `regexp_instr`, `$` and `.` treat line ends as Spark does.
- `GROUP BY` must list every plain column, even one that a subquery's key determines.
- `SELECT *` and `table put` keep a struct whole. Write `s.*` for its fields, and `s.x` for `"s.x"`. A table that 0.2 made from a struct has the fields as columns, so list them when you insert into it.
- Rename tables that start with `tidewater_temporary_`, or the cluster may drop them. A table named `information_schema.tables` is hidden from SQL, but `table get` exports it.

#### Input

The option `#types=NAME:VARCHAR` keeps a column as text in each of the first three cases.

- More columns of [CSV and JSON](../../docs/guide/csv-and-json.md) are numbers or dates, such as `1,200` and `1/31/2027`. A doubtful column fails the queries that read it. JSON's arrays and objects are arrays and structs.
- Partition folders such as `rate=9.50` are numbers, and override a file's column of that name.
- A column with one of Spark's collations is refused.
- A CSV file of only text needs `#header=true`, unless the query names a column. One with totals needs `#totals=skip` or `keep`, and rows of only delimiters need `#empty_rows`.
- `\N` in CSV is NULL, as are `NA` and `NULL` among numbers, unless you give `#null=`. Repeated headers are skipped.
- An Iceberg table needs a catalog, a metadata file or a version hint.
- Touching an input file, even with `chmod`, restarts its statement, or fails one that is detached or has a request id.
- The client must be allowed to read the S3 objects of an explicit list.

#### Output

- `--replace-partitions` is refused for a plain folder that the statement reads. Copy the folder to a Delta table, and rewrite that. Finish any interrupted rewrite with 0.2.1 first.
- `--replace-partitions` needs the folder's columns and types. To change them, write a new folder.
- A plain export to S3 needs `s3:ListBucketMultipartUploads`.
- A new output inside a lake table is refused, and `--report` overwrites only a report.
- UUID, JSON, FLOAT16, fixed-length binary and duration columns keep their types when written. Cast them for Spark or for a new Delta table.
- Take the new `examples/nightly.sh`, which needs `python3`.

#### Clients

- A Flight SQL connection that writes must send the header `tidewater-autocommit: true`. Run a prepared `INSERT` without parameters with `execute()`.
- Queries beyond `--max-queries` wait instead of failing, and long ones no longer count towards it. `--max-long-queries 0` restores that count.
- A gateway's users can cancel jobs and change the lake tables that it offers. Give it `--read-only` if they must not. A sign-in ends when the gateway restarts.
- `state` in `job list`, `job show` and `--report` is the whole statement's outcome, and `job wait` exits accordingly. To decide whether a retry needs a new request id, read `job_state`.
- Only the present leader remembers a small query. Give `--request-id` or `--detach` to return to it later.

### Which results of 0.2.1 may have been wrong

Upgrading repairs nothing that was already written. Run affected queries again with a new request id, and rebuild what you made from them.

- **Spark's `VACUUM` deletes live files that 0.2 wrote to a Delta table,** if their partition value has a letter outside ASCII or one of `!~(),;$&+@`. First rewrite such a table: `INSERT OVERWRITE t SELECT * FROM t`.
- **A `GROUP BY` could return a group several times,** if it regrouped an aggregation of a join by a key from the join's grouped side.
- **Replaced partitions.** A query could mix old and new ones. A folder's rewrite from itself could lose another writer's rows, or be applied twice. New partitions could have other columns.
- **Other writes.** Structs were flattened, and UUIDs became binary. A plain output inside a Delta table was never part of it. In Flight SQL, `rollback()` undid nothing, and a batch without parameters ran once. An `INSERT` retried after 8,192 others ran twice. Undelivered output was shown as a success.
- **Operations.** A table that `recover` exported with a warning may be old. A drained worker may hold a file's last good copy, so keep its folder until `table list` shows all replicas.
- **Times.** `%f` outside `strptime`, two digits read by `yyyy`, `'1030'` cast to TIME, and `date_diff` or `to_utc_timestamp` across a change of the clocks.
- **Patterns.** `LIKE` with a backslash, a replacement such as `US$5`, and a character class with `--`, `~~`, `&&` or `[`.
- **`DISTINCT ON`** ignored its subquery's `ORDER BY`.
- **CSV and JSON.** Numbers or dates in another notation, or with one bad value, were compared as text. Titles, totals, repeated headers and empty rows counted as rows. Stray quotes could join rows, and a file without a header could lose its first. A time without an offset, beside others with one, was in UTC.
- **Other input.** A job could mix two versions of a file that kept its size. An Iceberg or Databricks folder could include a failed commit, and a Delta table in S3 could be read as plain files. Filters ignored a partition folder if files had that column. Decimal partitions, collated strings, and durations in mixed units were compared wrongly.
