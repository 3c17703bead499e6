# One name made every recovered table unreadable

Bug 1153, reproduced by a model fixer from a lead.

**How it showed.** Beside a table `_delta_log`, `table put` refused every folder of `tables/` as part of a Delta table. `base_0000005` was refused as Hive ACID.

**Cause.** A table's folder had its plain name.

**Fix.** The underscores of a name that the reader takes for a marker are percent-encoded.

**Test.** The case of this number in `tools/reproductions/restoring.py`.

**Cost.** Those folders have other names than in 0.3.0.
