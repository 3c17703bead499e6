# The filter of old saves filled up

Bug 894, found by a model's review of the code.

**How it showed.** On workers of 64 MiB, one new request id in 100 would be refused after 280,000 saves.

**Cause.** The Bloom filter had a fixed size, even after the workers got more memory.

**Fix.** A filter with an id for every 20 bits gets a further layer, while half of the catalog's budget stays free. Emptying it was rejected, because a late retry could then save twice.

**Test.** `layers_keep_mistakes_rare_beyond_the_first_ones_capacity` in `crates/control/control/src/catalog/past_writes.rs`.

**Cost.** The layers take room from tables. Bounded memory cannot hold every id, so on workers of 64 MiB the refusals still rise after about 420,000 saves.

**Why the rest stays open.** A set that misses no id, and mistakes one in 10,000, needs at least 13 bits for each. The layers use 20, so a better filter gains at most half as many saves again. Only forgetting ids, which lets a retry save twice, or keeping them outside the catalog's memory would remove the limit.
