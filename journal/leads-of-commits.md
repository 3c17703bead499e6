# Leads on commits and lake tables

Testers had seen these once, or suspected them from the code.

| Lead | Outcome |
|---|---|
| Replacing partitions with `'01'` | Fixed, as [bug 937](bugs/text-partition-beside-its-value.md) |
| Replacing partitions with another decimal scale | Fixed, as [bug 1124](bugs/partition-with-other-decimals.md) |
| `--output 'x#format=delta'` | Fixed, as [bug 950](bugs/options-in-an-output-path.md) |
| A view's relative path | Fixed, as [bug 949](bugs/relative-path-in-a-view.md) |
| A checkpoint with only `writeStatsAsJson=false` | Fixed, as [bug 1120](bugs/checkpoint-without-statistics.md) |
| An unfinished upload in a pruned partition | Retries of a save, an export and a Delta INSERT pass an empty or cut Parquet file, also as `.tmp` or `._COPYING_`, and a `_STARTED`. A file of no known format, such as `a.csv.part`, is [bug 1125](bugs/stray-file-in-a-pruned-partition.md) |
| `job show` says "never accepted" after a lake's exit 4 | Not a bug any more. After an INSERT and an ADD COLUMN, each with and without a request id, it shows an unknown outcome |
| UUID text into an Iceberg `uuid` column | Not a bug. A UUID is 16 bytes of BINARY, and the manual gives the conversion. INSERT and UPDATE of its text fail, and change nothing. Their message now has that conversion |
| The month-to-date script after its ids become text | Fixed, as [bug 1025](bugs/month-to-date-id-type.md) |
| A partition value of 300 bytes in Iceberg | Fixed, as [bug 1134](bugs/long-iceberg-partition-value.md) |
| `job cancel` exits with 0 when it is too late | Not a bug. Codes 1 to 3 promise that nothing was published, and 4 asks for a repeat, so each would be false. Scripts of 0.3.0 also cancel jobs that may have ended. The manual and the help now say so, and point to `job wait` |
| A column `_change_type` beside a change feed | Fixed, as [bug 3804](bugs/3804-a-column-broke-a-change-feed.md) |
| Iceberg's REPLACE reuses ids and ignores LOCATION | Fixed, as [bug 2086](bugs/2086-iceberg-restore-and-replace.md) |
| VACUUM erases nothing in a versioned bucket | Not a bug. Keeping deleted objects is what versioning is turned on for, and the manual says so |
| VACUUM can remove an empty folder under a writer | Judged from the code only. It removes a folder only while that is empty, so the writer fails before its commit, and no file is lost |
| A detached change does not restart after a conflict | Not a bug. Only a client can plan it again. It fails and changes nothing, and the manual now says so |
| The gateway logs the Delta library's lines | At the default level it now logs only that library's warnings |
