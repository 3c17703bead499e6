# How dbt writes a table that keeps its rows

Seven bugs lost or repeated the rows of incremental models and snapshots. They had three causes: the adapter replaced what it had not listed, it changed columns in a commit
of their own, and its writes had no identity. Only the chosen options were built, except where a figure is given.

## A table that dbt has not listed

Four bugs were four ways for a listing to be wrong, and a listing is always too old. So a first run is a plain `CREATE TABLE`, and a fifth way would only be an error.
Tables, seeds and `--full-refresh` still replace, because that is what they ask for whether or not the table exists.

## Columns and rows in one commit

| Option | Verdict |
|---|---|
| Add columns first, and drop or retype them last | A failure leaves a column that Delta cannot drop, and a kill after the write leaves half a change |
| Rehearse the write, and then alter and write | It catches bad values and repeated keys, but no fault, and runs the model twice |
| `MERGE WITH SCHEMA EVOLUTION` in the engine | The only one that needs no rewrite. It is new syntax, in the binder and in both formats' readers and writers |
| Stage the new rows in a cluster table | The adapter's SQL would need only one dialect. But every run would write its rows twice, the first time with three replicas, and an append that reads `{{ this }}` would no longer conflict with a rival |
| Replace the table by a query of its old rows and the new ones | Chosen. Each strategy is a union of up to three joins. A replacement that reads its own table already conflicts with every other writer |

The price is that a lake table which only gains a column is rewritten, once. `ALTER TABLE … ADD COLUMNS` beforehand avoids that.

A replacement forgets the definition. The first plan was to read it and state it again, but SQL shows neither NOT NULL, lengths, transforms nor a sort order, and
`CREATE TABLE … AS` takes no column's comment. Keeping the definition whenever a replacement reads its own table would change what users' statements mean.
So the adapter asks for it with a reserved property, `tidewater.keepDefinition`, which needs no syntax and no format, and is never stored.

## A write that happens once

A request id alone is not enough. A retry compiles the model again, often to other SQL, and its input may have changed, so the cluster would refuse the id.
And a pre-hook that deletes a day, followed by a write that is only confirmed, would lose that day. So a retry first settles each earlier id, and then decides:

| The earlier request | Pre-hooks | The write |
|---|---|---|
| Succeeded, and the table exists | Skipped | Skipped |
| Failed, or could be cancelled | Run | Under the next id |
| Was sent, and is publishing or unknown to the cluster | Skipped | Under the same id, which confirms, finishes or refuses |
| Was never sent | Run | Under that id |

| Where the ids are kept | Verdict |
|---|---|
| A file for each model in `target/` | A scheduler may keep only `run_results.json`, and a file would not say which run it belongs to |
| The error's message in `run_results.json` | It is lost if a retry fails earlier, or skips the model |
| Derived from the failed run's invocation id | A retry has an id of its own, so the second retry would lose the first run |
| The metadata of `run_results.json` | Chosen. Each retry passes on the root of the ids. If a retry is killed before it writes that file, the next one asks the cluster |

Plain tables get an id only [in their first run](bugs/3038-dbt-retry-of-a-first-table.md), since repeating them is harmless, and a project of a thousand hourly models would fill the cluster's filters of old ids within a week.

## Wrong guesses

- The text of `DESCRIBE` looked like a type. It lacks units and quotes, so the adapter now works with the Arrow types of a query with `LIMIT 0`.
- Casts were judged by a list of bad ones, which every tester extended. The list now has the good ones.
- The Spark dialect was taken for a matter of quotes. The first run of dbt's own tests in it found [two more bugs](bugs/dbt-macros-in-the-spark-dialect.md).
