# A second output was written again once it was removed

Bug 2724, found by an independent model tester of request records and late deliveries.

**How it showed.** A retry named another `--output` than the first attempt, and succeeded. That output was removed, and the same command wrote it again.

**Cause.** A request's record has one ticket, which is for its own output. Only the receipt remembered a copy.

**Fix.** A copy has a record of its own, under an id that is derived from the request's and the output's. An attempt confirms it when it has published the copy, or finds its
receipt. We first thought that this needed a list of tickets in the record, and so a change of format. Giving the one ticket to the copy
[would settle an export that was never written](../one-record.md).

**What remains.** A copy is written again if its client dies just after publishing, and it is removed before any retry. So is one of a job without a request id.

**Test.** `a_request_publishes_once_to_a_second_output` in `tools/reproductions/late_deliveries.py`.

**Cost.** A copy takes three more reads of the leader, one more entry in the log, and a place among the remembered request ids.

What is left has an expected failure in `tools/reproductions/retry_limits.py`.
