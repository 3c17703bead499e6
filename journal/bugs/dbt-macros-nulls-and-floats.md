# Three of dbt's helpers gave other results than on other databases

Bug 1033, found by an independent model tester of the clients.

**How it showed.** `dbt.listagg` counted NULLs towards its limit, and gave no NULL for a group of NULLs. `dbt.safe_cast` failed on a bad value. `api.Column.translate_type('float')` had 32 bits.

**Cause.** The first sliced before it dropped NULLs, and the others were dbt's defaults.

**Fix.** The first drops NULLs first, and the second is `TRY_CAST`. The column class translates the type, which replaces the macro of bug 1022.

**Test.** `dbts_macros_handle_nulls_bad_values_and_floats` in `tools/reproductions/connectors.py`.

**Cost.** None.
