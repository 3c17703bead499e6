# Cut string bounds were recorded as full ones

Bug 747, found by an independent model tester of lake tables.

**How it showed.** Under the metrics mode `full`, the bounds of a long string were no values of the file.

**Cause.** They were copied from the footer, which cuts them at 64 bytes.

**Fix.** In that mode, strings get no bounds.

**Test.** `full_iceberg_bounds_are_values_of_the_file` in `tools/reproductions/lakes.py`.

**Cost.** The manifests of such files do not prune by strings.
