# A name is resolved once

**The problem.** In 0.4.0 a table's name was interpreted in several places. The Spark dialect cut `spark_catalog.` out of the text, and
respelled `default`. USE was a second rewrite, which added a prefix. The client then took the result apart for the grants, for the lookup
and for the write. Each was right alone. Together they overwrote another schema's table, let a grant for a lake open the cluster's
schema, and aborted the gateway: bugs 2101, 2130, 2150, 2154, 2243, 2244, 2252, 2255 and 2256.

**The options.**

1. Put the rewrites in the right order. That mends the known cases, but each new caller would have to know the order.
2. Give every later step the session, and let it resolve what it needs. Then several steps can still disagree.
3. Resolve in the parser, so that nothing else ever sees a relative name.

**The choice** is the third. `SessionNames` has all that a name's meaning depends on: the current schema, the attached catalogs, the names of
`--table` and the temporary tables. The parser takes it, and leaves full names in the syntax tree. `resolve.rs` is the only file that knows of
USE, `spark_catalog` or Spark's `default`. The client turns a full name into a typed `Place` in one function, which grants, lookups and writes
share. The shell hands its resolved schema to each statement. The rewrites are deleted.

**What it does not do.** The tree is that of the parser's library, so a full name is still a list of identifiers there, and a key in the
catalog is still a text. The type says where a table is only from the client on. The Spark dialect still respells a statement as text before
it is parsed, but no longer touches its names.

**A wrong guess.** The meaning of a Spark `CREATE TABLE` depends on its catalog, so the first plan was to translate it just before it runs.
That would have ended the rule that a script is parsed whole first. USE needs no lookup to be followed, so the translation follows it.

**What changed for users.** A schema of the cluster that is really called `default` cannot be named in the Spark dialect. A lasting view that
is made under USE cannot read a `--table` or a temporary table by its bare name, since another session would look for it elsewhere.
