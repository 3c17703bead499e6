# A second output was written again once it was removed

Bug 2724, found by an independent model tester of request records and late deliveries.

**How it showed.** A retry named another `--output` than the first attempt, and succeeded. That output was removed, and the same command wrote it again.

**Cause.** A request's record has one ticket, which is for its own output. Only the receipt remembered a copy.

**Fix.** A copy has a record of its own, under an id that is derived from the request's and the output's. An attempt confirms it when it has published the copy, or finds its
receipt. We first thought that this needed a list of tickets in the record, and so a change of format. Giving the one ticket to the copy
[would settle an export that was never written](../one-record.md).

**What remains.** A job without a request id has no record for its copy, which is therefore written again once it is removed.

**Test.** `a_request_publishes_once_to_a_second_output` in `tools/reproductions/late_deliveries.py`.

**Cost.** A copy takes three more reads of the leader, one more entry in the log, and a place among the remembered request ids.

**The rest, fixed later.** A copy was written again if its client died between publishing and confirming. Its record now holds a ticket, by the same steps as the request's own. No statement
reports to that record, so the attempt lists itself there first, and leaves or confirms it by itself. Confirming before the publication would have been simpler, but would have refused the retry of
every copy that is killed before its rename. This takes two more entries in the log, and a killed copy counts among the 4,096 requests that are publishing.
`a_copy_is_written_once_wherever_its_client_dies` in `tools/reproductions/late_deliveries.py` kills it at every sync, rename and link.
