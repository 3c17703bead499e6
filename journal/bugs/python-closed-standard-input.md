# A query from Python hung if standard input was closed

Bug 104 of the audit of `bdc434ae`.

**How it showed.** In a daemon, `tw.sql` never returned.

**Cause.** The temporary file with the SQL got descriptor 0, and the command was told to read `/dev/fd/0`, which in the child is the pipe of
`--cancel-on-eof`.

**Fix.** Every temporary file is moved to a descriptor above 2.

**Test.** `test_a_query_ends_in_a_process_whose_standard_streams_are_closed` in `python/tests/test_queries.py`.

**Cost.** None.
