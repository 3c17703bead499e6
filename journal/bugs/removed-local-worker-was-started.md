# `cluster up` started a local worker that the operator had removed

Bug 824, found by an independent model tester of membership.

**How it showed.** `cluster remove` succeeded for a worker that the cluster had removed already, and the next `cluster up` brought
it back.

**Cause.** The folder was found by the address in the leader's list, which no longer had it.

**Fix.** It is then found by the id in its own log.

**Test.** The case of this number in `tools/reproductions/leaving.py`.

**Cost.** A folder that has lost its log cannot be matched, and is started as a new worker.
