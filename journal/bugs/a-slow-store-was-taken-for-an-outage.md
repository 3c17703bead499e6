# A slow spill store was taken for an outage

Found by an independent model tester of the shuffle.

**How it showed.** Workers gave the store up while their uploads moved at 1.5 MB/s.

**Cause.** A write had 15 s and a read 8 s, however many shared the link. Sixteen parts of 8 MiB needed 9 MB/s.

**Fix.** [Each byte that moves earns a request more time](../health-of-a-spill-store.md#slow-stores), down to 256 KiB/s for the worker.

**Test.** `a_store_that_is_only_slow_has_no_outage` in `tools/reproductions/full_stores.py`, which fails on 0.4.0, and the tests in `crates/data/spill-store/src/transfers.rs`.

**Cost.** A small worker now bears a store of 135 KB/s, where it gave up at 270.
