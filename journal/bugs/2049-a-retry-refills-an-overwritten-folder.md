# A retry brought back rows that an overwrite had removed

Bug 2049, found by an independent model tester who checked a record of requests against the promises.

**How it showed.** A request replaced a partition, an `INSERT OVERWRITE` erased it, and a repeat of the request wrote it again.

**Cause.** The overwrite deleted the old folder with its receipts.

**Fix.** The new folder takes the receipts over under the lock, in the same exchange. A request that has a receipt never writes there again. [One publisher](../one-publisher.md) has the design.

**Test.** `a_retry_brings_nothing_back_into_an_overwritten_folder` in `tools/reproductions/overwrites.py`.

**Cost.** An overwrite creates one empty folder for each receipt that the old folder has.
