# A gateway followed links out of a table's folder

Bug 856. 0.3.0 has it. Found by the review of 0.3.0.

**How it showed.** A link in the folder of `--table t=DIR` served a private file.

**Cause.** Without `--allow-path`, every path was allowed.

**Fix.** `AllowedPaths::for_table` confines each table to its own path, and the planner checks the files that a lake table lists. One set of prefixes for the whole gateway would have shut out a local cluster's remembered tables. A table that is named by a catalog, a list or a metadata file is not confined, and the table's own path may be a link.

**Test.** The case with `Bug: 856` in `tools/reproductions/access.py`.

**Cost.** Tables with files elsewhere need `--allow-path`. A gateway looks up each local file of a lake table.
