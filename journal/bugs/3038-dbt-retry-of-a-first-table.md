# `dbt retry` repeated the first write of a table that reads itself

Bug 3038, found by an independent model tester of the connectors.

**How it showed.** The model reads `{{ this }}` only if that exists. Its first run committed and a hook failed, and after the retry the rows were there twice.

**Cause.** A table got a request id only if its compiled SQL named it, which that of a first run cannot.

**Fix.** The write that creates a table always has an id. A search of the uncompiled SQL would miss macros, and an id for every run would fill the filters of old ids.

**Test.** `dbt_retry_does_not_repeat_the_first_write_of_a_table_that_reads_itself` in `tools/reproductions/dbt_writes.py`.

**Cost.** A table's first run always has a job, and takes one of the ids that the cluster remembers.
