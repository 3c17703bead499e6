# The gateway could not return a small table's UUIDs

Bug 879, found by an independent model tester of release 0.3.0.

**How it showed.** A query without a job failed with an internal error.

**Cause.** The result's schema marks such columns, its batches did not, and Arrow's encoder refuses the difference.

**Fix.** Every batch gets the stream's schema just before it is encoded.

**Test.** `flight_returns_the_uuids_of_a_small_table` in `tools/reproductions/connectors.py`.

**Cost.** None.
