# A killed replacement was finished over a later correction

Bug 2720, found by an independent model tester of request records and late deliveries.

**How it showed.** A client of `--replace-partitions` was killed between its intent record and a swap. Another program rewrote that partition. The retry, or a write
to any other partition, put the old job's rows over the correction, and the clean-up deleted its last copy.

**Cause.** A request's baseline was compared only before the record was committed. The record's own digest of the old files bound only queries and clean-ups.

**Fix.** The record has a digest for each partition, and whoever resumes it swaps nothing if a partition that is still due has changed. The request's retry exits with 4, also
without a cluster. A new request may replace all the remaining partitions, or the operator removes the record.

**What remains.** A record of 0.4.0 has no digests, so a writer finishes it as before.

**Test.** `no_write_finishes_a_replacement_over_a_correction_by_hand` in `tools/reproductions/overwrites.py`.

**Cost.** One more empty folder in the record for each partition. Copying a half-replaced folder, or `touch` of a large old file, now makes it need a new request id.

**The rest, fixed later.** Without a cluster, a retry wrote a partition again that had been swapped and had lost its new files since. We had thought that this looks like lost staged
files, which the retry is there to repair. It does not: then the partition still has its old files, and the record has their digest. A partition that was absent has the same digest
again once it is deleted, so it also counts as changed if its staged folder alone has gone. The retry exits with 4, as it does with a cluster.
Our first version also refused files that had only been renamed, which an older test caught. Their checksums now show that. A real compaction cannot be told from a correction.
`a_retry_without_a_cluster_spares_the_correction_of_a_swapped_partition` in `tools/reproductions/late_deliveries.py` shows all three.
