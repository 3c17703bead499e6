# A seed's hook outside the transaction failed

Bug 904, found by an independent model tester of the clients and connectors.

**How it showed.** With `transaction: false`, the seed was replaced and then reported as failed.

**Cause.** dbt's seed materialization sends COMMIT before such a hook.

**Fix.** Seeds and models share their hooks and their checks of settings.

**Test.** `a_dbt_seed_runs_a_hook_outside_the_transaction` in `tools/reproductions/connectors.py`.

**Cost.** None.
