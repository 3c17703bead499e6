# A timestamp in the name of an exported partition had no offset

Bug 139, found while checking the fixes for 0.2.1.

**How it showed.** In Los Angeles, Spark read an exported instant as eight hours later. So did DuckDB and Tidewater.

**Cause.** The name had the time in UTC, and readers take a time without an offset for local time.

**Fix.** The name of an instant ends in `Z`. The client asks for that in the metadata of the column, because a client of 0.2.0 expects the old names,
and gives such tasks to no worker of 0.2.0. Otherwise one partition could have two folders. An existing folder without offsets keeps its spelling.

| Name | Spark 4 | DuckDB | pyarrow | Tidewater |
|---|---|---|---|---|
| `… 22:00:00` | TIMESTAMP, wrong | VARCHAR, wrong when cast | string | TIMESTAMP_NTZ, wrong when cast |
| `… 22:00:00Z`, `+00` or `+00:00` | STRING, right when cast | VARCHAR, right when cast | string | TIMESTAMPTZ, right |

With the type given, all three other readers parse each of the names with an offset. `Z` was chosen because some programs read `+` as a space.

**Test.** `the_name_of_an_instant_has_an_offset_unless_the_folder_has_none` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** Spark infers STRING for the column, where it inferred TIMESTAMP: it infers a timestamp from no name that has an offset. A client of 0.2.0
does not recognize the new names when it replaces partitions, so it adds a second folder for the same time, as in [bug 20](partition-spelled-differently.md). Hive was not tried.
