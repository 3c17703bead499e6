# A range of a listing could hide a key that came late

Found by a model's review of the parallel listing.

**Cause.** After 8,000 keys in order, the rest were listed in ranges, each of which checked its own order. But `start-after` hides the smaller keys from a range's first page, and the range before it stopped on the page that crossed its end.
A store that kept the order at first, and listed a small key just after a range's start, lost that file from the table without an error.

**Fix.** A range reads on for 1,000 keys past its end, by continuation tokens, which hide nothing. Every key of the store's own sequence is then seen beside its neighbours, and any disorder starts the listing again in sequence.

**Rejected.** Ranges only on Amazon's endpoints, which would have cost every other store that keeps the order its speed.

**Test.** `a_key_that_is_listed_late_is_not_hidden_by_the_start_of_a_range` in `crates/data/s3/src/listing.rs`.

**Cost.** At most one more request for each range. A store that is out of order, and whose tokens also carry the first page's `start-after`, can still hide a key. Only listing in sequence would show that.
