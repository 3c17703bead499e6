# A worker with too little memory could neither join nor exit

Bug 811, found by an independent model tester of membership.

**How it showed.** A worker of 64 MiB joined workers of 512 MiB with a catalog of over 8 MB. It stayed `down`, and every save was
refused. A second tester met the same symptom later.

**Cause.** Nothing compared its cap with the catalog. It dropped each snapshot as too large, and its cap set the budget of the
whole cluster.

**Fix.** The leader refuses a worker that is smaller than every member and whose budget is below the catalog. That covers a new
worker, a replacement at an old address, and a restart with a lower cap. The worker exits with the reason.

**Test.** `a_worker_that_is_too_small_for_the_catalog_is_refused` in `crates/control/control/tests/scenarios/departures.rs`, which
failed before the fix, and the case of this number in `tools/reproductions/leaving.py`.

**Cost.** A member can no longer be restarted with a cap that its catalog exceeds. Drop tables first.
