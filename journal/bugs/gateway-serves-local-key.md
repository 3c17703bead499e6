# The gateway served its local cluster's key

Bug 854. 0.3.0 has it. Found by the review of 0.3.0.

**How it showed.** A read-only user selected `local-keys/local.key` as CSV.

**Cause.** A tiny statement runs in the gateway, which denied only the folder of `--credentials`, and not shuffle data either.

**Fix.** `AccessArgs::allowed` builds the denials of workers and gateways alike, with every local cluster's key. The gateway adds the credentials that `--cluster DIR` finds.

**Test.** The case with `Bug: 854` in `tools/reproductions/access.py`.

**Cost.** A gateway now checks every path that it opens. Not measured.
