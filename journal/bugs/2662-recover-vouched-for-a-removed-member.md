# `recover` vouched for the log of a removed member

Bug 2662, found by an independent model tester of the operator's tools.

**How it showed.** Three workers shared a failure domain, and the fourth was removed while it was down. The three went on, and were lost. From the fourth folder, `recover` exited with 0 and old tables.

**Cause.** `recover` assumes that one failure domain can confirm nothing alone. But it could remove the others alone, and then needed only itself.

**Fix.** The last member outside a domain, or outside one whose split it has not seen, is not removed in its absence. Doubting every such log in `recover` was rejected, since it would break promise 26.1 for every cluster in which nothing was removed.

**Test.** `recover_does_not_vouch_for_the_log_of_a_removed_failure_domain` in `tools/reproductions/rescues.py`.

**Cost.** The operator must add a worker in another domain first. Saves were refused until then anyway.
