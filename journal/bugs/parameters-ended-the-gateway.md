# One statement or parameter could end the gateway

Bug 93 of the audit of `bdc434ae`.

**How it showed.** A placeholder in a `/*! */` comment, or a timestamp whose local time was out of range, aborted the gateway with all its
queries. An instant in a zone whose offset had seconds, as most had before 1900, was bound a few seconds off.

**Cause.** Statements were tokenized, and parameters decoded and formatted, in the gateway's own process, where any panic aborts.

**Fix.** A planner process does all of that, under a permit of `--max-queries`. An instant is written in UTC, and each placeholder's
position is checked against the text.

**Test.** `no_statement_or_parameter_ends_the_gateway` in `tools/reproductions/security.py`, and `an_instant_is_written_in_utc` in
`crates/query/sql/src/text.rs`.

**Cost.** Preparing a statement that has a `?` or a `$`, and binding its values, each start a process, and wait for a permit as a query
does. Reports show a bound instant in UTC.
