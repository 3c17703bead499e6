# An incremental model stored 1.5 as 1

Bug 1281, found by an independent model tester of the clients.

**How it showed.** A model's column was a bare NULL in its first run, and 1.5 in the second. Both succeeded, and the table had 1.

**Cause.** The first run fixes the types, and a NULL becomes an INT. INSERT and MERGE cast to a column's type, as documented, but in dbt nobody had chosen that type. A first 0, or 1.5 before 1.25, had the same fault.

**Fix.** Before an incremental run, the adapter compares the model's types with the table's, at any depth, and refuses a cast that could round.

**What was rejected.** Refusing only a bare NULL would miss the other first values. Comparing values would run the model twice.

**What remains.** The type of an integer says too little, because a later NULL has it too, so [its values are checked](increment-rounded-from-an-integer.md). The check was a statement of its own, so it [missed a source whose type changed just after it](1918-dbt-source-changed-after-the-check.md).

**Test.** `an_incremental_model_is_not_rounded_to_the_types_of_its_first_run` in `tools/reproductions/connectors.py`.

**Cost.** Four more statements for each incremental run: two on the catalog, and two with `LIMIT 0`. A model that relied on the implicit cast needs an explicit one.
