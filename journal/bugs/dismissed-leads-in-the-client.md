# Leads in the client that needed no fix

Independent model testers listed these without showing them.

| Lead | What we did | Why it stays |
|---|---|---|
| Our Iceberg snapshots' summaries lack `total-files-size` | After our commits, Spark inserted, joined and compacted, and PyIceberg appended, deleted and overwrote | The field is optional. All succeeded with the right rows, and both left it out and did not invent one |
| INSERT INTO a view has a poor message | Tried INSERT, DELETE, UPDATE, MERGE and TRUNCATE, with other cases, schemas and a temporary view, and INSERT in the Spark dialect | Each says that it is a view, since [bug 3200](1919-exit-code-2-leaves-the-id-open.md) |
| Loading `unconfirmed/a` also loads the ids of unconfirmed writes to `b` | Read the code | The ids are one Bloom filter, which names no table. If `b` is loaded without such a write, its retry is refused with exit code 2, and so loses nothing silently. Leaving the ids out would let a retry write `a` twice. One filter for each table is a new format |
| A forbidden S3 object fails a job only after 5 minutes | Read the code | That holds only once a task of the stage has succeeded. S3 answers 403 for expired or rotated keys too, and failing early on those stopped whole nights. A wait costs only time |
| VACUUM fails while the catalog cannot load another table | Ran its expected failure | [That table may be a second entry](3163-a-failure-hid-a-second-entry.md) |
