# A model's `predicates` were ignored

Bug 861, found by an independent model tester of the clients and connectors.

**How it showed.** The MERGE overwrote rows that the predicates protected.

**Cause.** The adapter refused only the other name, `incremental_predicates`.

**Fix.** It refuses both. It also refuses `persist_docs`, which models ignored, and materialized views.

**Test.** `dbt_applies_or_refuses_a_models_predicates` in `tools/reproductions/connectors.py`.

**Cost.** Projects must remove these settings.
