# The Spark dialect accepts a list, and reads by Spark's rules

**The problem.** The dialect of 0.4.0 had a list of functions, and those mostly held. Everything else was accepted unless someone had thought
of refusing it. Statements were recognized by their first words, clauses of other engines passed, and folders were read by Tidewater's rules.
A tester who compared it with Spark found over twenty wrong answers and losses, nearly all outside the list.

## Syntax

A statement is read to its end, even if it has no effect. `accepted.rs` lists the clauses, joins, tables and operators of a query. It takes
the parser's nodes apart field by field, so a new field in the library fails to compile. It needs no table, so `tidewater check` and a run
refuse the same. More refusals in the binder were the other option, and they were the cause of bug 2156.

The text of a stored view is not checked again, or an upgrade would break views. QUALIFY stays, though Spark 4.1 lacks it.

A SET at the end of a program's script is refused. Python and dbt start a session for each script, so a hook that chose dynamic overwrites was
forgotten before the overwrite. A model engineer met that while making dbt work in this dialect.

## Files

A path of the dialect has the option `rules=spark`. With it, the listing, the partition columns and the text scans follow Spark. Where Spark's
result depends on its catalog or on a parser of Java's, the scan fails. Copying those parsers was not tried: a field that Spark makes NULL is
more likely a mistake than something that a job needs.

The first guess was that `schema=` marks a table of Spark's, which would have mended the tables that 0.4.0 remembered. But the default dialect
documents that option, and its users' rows would have changed. So only a statement of the Spark dialect takes it for that mark
(bug 2781).

## The order of rows

Spark promises no order to `first` or `collect_list`, but its tasks keep one, and jobs rely on it after `explode` or a sorted subquery. A plan
now carries the keys of that order. The aggregates that pick or collect become ordered aggregates by those keys, which already share their
ties. After several windows with different orders, the keys are only an approximation of Spark's.

## The types of a view

A lasting view casts each column to the type that it had. A marker function or a setting could have left the other columns alone, but 0.4.0
could not read such a view after a rollback. The first version cast every column, and that broke two things. A cast to a timestamp depends on
the zone, so the view was refused in another. A cast of a struct made a query of one field read all. Those two kinds are not cast.

## What is left

The [sign of a zero](bugs/1913-aggregates-lost-the-sign-of-zero.md) and the [types of a view's timestamps and structs](bugs/2143-a-view-changed-its-types.md) were fixed later. [A table without columns that 0.4.0 declared](bugs/2781-old-folder-tables-kept-old-rules.md) was not.

Between an upgrade and `cluster finalize`, 0.4.0 cannot read a table that was declared with `rules=spark` (bug 2782), which has an expected failure in
`spark_upgrades.py`. A plan of format 14 has no place for the rules either (bug 2783). We first let such scans read as 0.4.0 did, to keep scripts running
during an upgrade. That is a wrong answer, so [they are refused](bugs/2730-spark-rules-dropped-before-finalize.md).
