# Several of dbt's own macros and flags failed

Bug 1023, found by dbt's own adapter tests.

**How it showed.** `dbt.date`, `dbt.listagg` with a limit, `dbt.array_concat`, `--empty` with an alias, the columns of a missing relation, and a model whose name changed its case all failed.

**Cause.** dbt's defaults are for other dialects.

**Fix.** The adapter has its own. `dbt-adapter/tests` has the tests of dbt's suite that apply, and says why the others do not.

**Test.** `dbts_cross_database_macros_work` in `tools/reproductions/connectors.py`.

**Cost.** One more query for each list of columns.
