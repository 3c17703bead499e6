# `EXPLAIN ANALYZE` with `--output` wrote nothing for a statement that ends in the client

Found while checking the fixes for 0.2.1.

**How it showed.** The command exited with 0, and there was no output. A statement that ends with a job wrote its output.

**Cause.** The client's rows were counted and discarded, whatever the options said.

**Fix.** With `--output` they are written, and counted on the way.

**Test.** `explain_analyze_writes_its_output_wherever_the_statement_ends` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** None.
