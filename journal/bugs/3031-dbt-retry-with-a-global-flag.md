# `dbt --state DIR retry` repeated a committed write

Bug 3031, found by an independent model tester of the connectors.

**How it showed.** With the flag before the command, the retry ran the pre-hooks and inserted the rows again.

**Cause.** The adapter looked for the flag among the subcommand's arguments. It then read another run's results, or took a missing file for a new run.

**Fix.** It uses the flags and the configuration that dbt has resolved, which are the objects that dbt's own retry reads. If the file cannot be read, the retry fails. Nothing else in the adapter looks at arguments.

A model whose SQL has `invocation_id` or `run_started_at` was suspected too, since its retry is another statement. It is written once wherever the first run lost contact, and two existing tests now have such SQL.

**Test.** `dbt_retry_finds_the_failed_run_however_that_is_named` in `tools/reproductions/dbt_writes.py`.

**Cost.** None.
