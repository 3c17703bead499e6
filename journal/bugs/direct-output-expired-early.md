# A direct output could not be published after 10 minutes

Bug 913, found by an independent model tester.

**How it showed.** `job wait` could not publish a killed client's direct output, although its files were still there.

**Cause.** The job's result lists those files, and expired after 10 minutes like any other.

**Fix.** The plan says that its output is direct, and the leader keeps such a result for an hour.

**Test.** `the_listings_of_a_direct_output_are_kept_for_as_long_as_its_files` in `crates/control/control/tests/scenarios/results.rs`.

**Cost.** The listings stay for 50 more minutes.
