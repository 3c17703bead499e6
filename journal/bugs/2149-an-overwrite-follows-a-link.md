# An overwrite of a link deleted the files that it led to

Bug 2149, found by an independent model tester of the Spark dialect.

**How it showed.** A trial table had links to another table's partitions, and overwriting one replaced the other table's files.

**Cause.** The last part of the path was resolved like the others.

**Fix.** An overwrite resolves only the parent, and exchanges the link itself, as Spark does. [One publisher](../one-publisher.md) has the design.

**Test.** `an_overwrite_replaces_only_a_link` in `tools/reproductions/overwrites.py`.
