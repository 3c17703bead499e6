# Erased shipments stayed in the example pipeline's tables

Bug 2454, found by an independent model tester who used the product as a freight team would. A model's review of the manual found the second half.

**How it showed.** An erased shipment stayed in the journeys of earlier nights. And the merge could add its scans again, which stayed until the next step had run.

**Cause.** Only `scans` had a DELETE, and `sample_lake.py morning` compared only the last night's journeys. The merge could not read the erasures, because a request id is refused once its statement's input has changed.

**Fix.** A last step erases journeys, and `morning` compares all days. The merge leaves out erased shipments, and has no request id any more: the script notes in `steps/` that it has ended.
A merge that is repeated before that note is the same as one that ran only the later time, which an unfinished night allows. The refund is not like that, and keeps its id.

**What was rejected.** With the erasures' version in the id, each new list would merge old uploads again, and undo later changes.

**Tests.** `an_erased_shipment_leaves_the_journeys_of_earlier_nights` and `no_version_of_the_scans_gains_an_erased_shipment` in `tools/reproductions/example_pipeline.py`.

**Cost.** One more DELETE each night. A night that the earlier script has finished has no note, so its first rerun merges its uploads again.
