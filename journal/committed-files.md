# Reading only what was committed

**The problem.** Two kinds of folder hold files that never counted. An Iceberg writer creates its metadata file and then tells the catalog. We read the highest version in the folder, so a table of one row had two
after a writer died in between. Databricks leaves a failed write's Parquet files in a plain folder, so a retried write counted twice.

## Iceberg

Release 0.2.1 compared UUIDs, gaps and times to find a second history. No such rule can work: the folder is byte for byte the same whether or not the last commit reached the catalog. So a folder now needs a
pointer, and those rules are gone.

| Option | Outcome |
|---|---|
| Only `version-hint.text` | Safe, but it refuses every local warehouse of PyIceberg, which writes no hint |
| Also the SQLite catalog that lies in such a warehouse | Chosen. It is the table's catalog, and it names this very folder |
| Follow either pointer whatever else the folder has | A table that was registered in another catalog keeps its old hint, and would be read at an old version without a word |

So a pointer only ever *confirms*: if the folder's highest file was written after the pointer's target, the folder is refused. That file is either uncommitted or another catalog's, and nothing says which. Hadoop's `vN` files are
the exception, because renaming one is the commit.

## Databricks

Refusing any folder with its markers would refuse nearly everything that Databricks writes. The markers say which files count, so they are read. Only a folder with a file named like `…-tid-ID-…` is asked for them, which
costs other tables nothing. A folder in which Databricks has only removed other writers' files is therefore missed. The rule was tested on folders that we made, and not on Databricks itself.

## Features that nothing uses

The same review found tables that were refused for no reason. Each library judges a table by what it *may* contain, so it is shown less. Iceberg's parser gets `unknown` for a transform that it lacks, and a stand-in for a type that it lacks.
Delta's kernel gets a protocol without the constraints and generated columns that the table does not have. The opposite fault was a refusal after the job. A clustered table needs bounds that our exports do not collect, so it is refused
when it is opened. For removals, listing the kernel's conditions would go out of date, so opening a table rehearses a commit that is never sent.
