# A forgotten export overwrote a correction

Bug 997, found by an independent model tester of recorded histories.

**How it showed.** A `--replace-partitions` request was killed before it published, and another corrected its partition. After 8,192 other ids, the first command replaced the correction and exited with 0.

**Cause.** A request's order comes from its job. The catalog forgot an export as it does a read, so the repeat became the latest request.

**Fix.** The id of a forgotten job enters a second Bloom filter, unless its result is known to have been only saved or printed. So failed and detached jobs count too. A job whose id is in the filter is unranked and delivered as a late one: it writes only where no rows are.

Putting exports in the filter of saves was rejected. A mistaken id would refuse any export, and the saves' filter would fill sooner.

**Test.** `an_export_is_known_to_be_old_however_many_requests_follow_it` in `crates/control/control/tests/scenarios/request_ids.rs`.

**Cost.** An eighth of the catalog's budget, at most 4 MiB, once an export has been forgotten. One more round trip for a request with an id. A mistaken id cannot replace a partition, and needs another id. Ids that were forgotten before format 13 stay forgotten.
