# A second output is written again once it is removed

Bug 2724, found by an independent model tester of request records and late deliveries. It is open.

**How it showed.** A retry named another `--output` than the first attempt, and succeeded. That output was removed, and the same command wrote it again.

**Cause.** A request's record has one ticket, which is for its own output. Only the receipt remembers a copy.

**What a fix takes.** A bounded list of tickets in the record, which is a change of format. Giving the one ticket to the copy [would settle an export that was never written](../one-record.md).
Such a copy replaces no partition, so it loses no rows, but it can bring deleted ones back.

**Test.** `a_request_publishes_once_to_a_second_output` in `tools/reproductions/late_deliveries.py` is expected to fail.
