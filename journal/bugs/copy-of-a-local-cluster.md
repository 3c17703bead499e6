# Commands for a copy of a local cluster reached the original

Bug 907, found by an independent model tester.

**How it showed.** `cluster up` on a copy of a running cluster succeeded, and commands for the copy then reached the original.

**Cause.** The copy has the same addresses, keys and cluster id.

**Fix.** If no worker of a folder is running while something listens at one of its addresses, every command for that folder is
refused.

**Test.** The case of this number in `tools/reproductions/leaving.py`.

**Cost.** The refusal takes 3 s, since a killed worker keeps its port for a moment. A client that is already running is not
checked again, so it follows whichever of the two is started later.

**Rejected.** With new addresses, the workers of the copy would still call those in their logs, and join the original.
