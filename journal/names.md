# Views, macros, schemas and temporary tables

**The problem.** Every command needed its `--table` flags, and dbt could not run, since a cluster knew only its own tables. We wanted all of these features without a second way to plan, run or store anything.

| Feature | What it is | What we decided against |
|---|---|---|
| A schema | The start of a table's name, as in `reports.totals` | A second level in the catalog. Saves, alerts, `recover` and stored logs all name a table by one string |
| A view or a macro | Text that is put into the statement before it is bound, as parameters are | Passing definitions to the binder. Five places parse a statement, and each would have needed them. Printing an edited syntax tree was rejected too, since the parser's printer does not give back every statement as it was |
| A remembered table | One more `--table` | |
| `information_schema` | A view of constant rows | An uploaded table, which would make a read into a write. The price is a limit of about 5,000 columns |
| A temporary table | A table in a schema whose lease only the leader tracks | An unnamed result under a reader's lease. That needed no new command, but INSERT and MERGE could not have changed it |
| The shell | One `tidewater run` for each statement | A loop in one process. An interrupted statement leaves threads that go on printing, and the record of what was published is one for a process |

**Text can capture names.** A CTE of the outer statement would take the place of a view's table, so the view's tables get their schema when it is expanded. A macro's free name would mean a column of its caller, and
a subquery in it could capture its arguments' columns, so both are refused. A temporary table that hid a lasting one would have made `DROP TABLE` and `CREATE OR REPLACE` guess, so their names must differ.

**The cost** is one more request to the leader for each statement that reads a cluster's table, and one for each level of views. We first meant to ask only after a table was not found. That makes an error part of the
ordinary path, and would not find macros.

**The gateway** used to allow any path, because only its operator could name one. With `FROM 'path'` and `LOCATION`, its users could have read any file of its machine, so those need its `--allow-path`.
**That alone was a mistake,** which a review found: the sample settings give every gateway the workers' `--allow-path`, so an upgrade would have opened all of it to every user. Paths in SQL now need `--paths-in-sql` too.
The same review found that `--save` accepted the names of temporary tables, which the leader would then have dropped.
