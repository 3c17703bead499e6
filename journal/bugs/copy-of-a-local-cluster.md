# Commands for a copy of a local cluster reached the original

Bug 907, found by an independent model tester.

**How it showed.** `cluster up` on a copy of a running cluster succeeded, and commands for the copy then reached the original.

**Cause.** The copy has the same addresses, keys and cluster id. Its workers counted as running while they waited for their ports, and
the original's answered for them.

**Fix.** `cluster up` is refused if no worker of the folder is running while something listens at one of its addresses. Other commands
already fail for a folder without workers.

**Test.** The case of this number in `tools/reproductions/leaving.py`.

**Cost.** The refusal takes 3 s, since a killed worker keeps its port for a moment. A client that is already running is not
checked again, so it follows whichever of the two is started later.

**Rejected.** With new addresses, the workers of the copy would still call those in their logs, and join the original.
