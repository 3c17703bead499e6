# Partitions vanished from a long listing

Bug 2410, found by an independent model tester of object stores.

**How it showed.** Nine days of 1,500 files each were in SeaweedFS. The job exited with 0, and days 7 and 9 were missing. Release 0.3.1 counted them all.

**Cause.** A range of the parallel listing began after a made-up key such as `scans/day=7`. SeaweedFS takes a `start-after` that names a folder for the end of that folder. The range before had seen the skipped keys, but only checked their order.

**Fix.** [Every range must be shown to join the one before it](../proving-a-listing.md), or the store is listed in sequence.

**Test.** `a_long_listing_has_every_partition_in_seaweedfs` in `tools/reproductions/s3_protocol.py`. `crates/data/s3/src/listing/tests.rs` has the model.

**Cost.** Two requests for each listing in ranges, and a second round of requests at its end. A store whose ranges do not join is listed twice.
