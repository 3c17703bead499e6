# A range's tokens could hide a key that came late

Bug 1915, found by a model's review of the parallel listing.

**How it showed.** It was found by reading, as the rest of [an earlier bug](a-range-hid-a-late-key.md).

**Cause.** A store that lists out of order, and whose tokens go on applying the first page's `start-after`, shows a late key to no range. Equal keys in the overlap do not reveal that.

**Fix.** [The proof of a join](../proving-a-listing.md) also needs equal tokens, except at Amazon.

**Test.** `a_key_that_is_listed_late_is_not_hidden_by_the_start_of_a_range` in `crates/data/s3/src/listing/tests.rs`, with the quirk `TokensKeepStart`.

**Cost.** A store other than Amazon's whose tokens differ between equal requests is listed in sequence.
