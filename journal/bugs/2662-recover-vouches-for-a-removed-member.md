# `recover` vouched for the log of a removed member

Bug 2662, found by an independent model tester of the operator's tools.

**How it showed.** Three workers shared a failure domain, and the fourth was removed while it was down. The three went on, and were lost. From the fourth folder, `recover` exited with 0 and old tables.

**Cause.** `recover` assumes that one failure domain can confirm nothing alone. But it could remove the others alone, and then needed only itself.

**Fix.** From format 15 on, the catalog treats the members that such a removal leaves like a domain that was split: they confirm nothing until a member outside them has the barrier. Saves are refused meanwhile, with the advice to add a worker, and new `--failure-domain` labels do not help. A split is also no longer forgotten when its last outsider is removed.

Refusing the removal was tried first. It broke the ordinary repair, in which the dead machine is removed and another then added. Doubting every such log in `recover` was rejected, since it would break promise 26.1 for every cluster in which nothing was removed.

**Tests.** `recover_does_not_vouch_for_the_log_of_a_removed_failure_domain` in `tools/reproductions/rescues.py`, and the scenario `a_failure_domain_that_has_removed_all_others_confirms_nothing_until_a_worker_joins`.

**Cost.** Until a worker joins, a drop or a rename exits with 4. A cluster that is not finalized keeps the old rule, and a removal from before finalizing is not recorded.
