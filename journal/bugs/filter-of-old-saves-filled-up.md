# The filter of old saves filled up

Bug 894, found by a model's review of the code.

**How it showed.** On workers of 64 MiB, one new request id in 100 would be refused after 280,000 saves.

**Cause.** The Bloom filter had a fixed size, even after the workers got more memory.

**Fix.** A filter with an id for every 20 bits gets a further layer, while half of the catalog's budget stays free. Emptying it was rejected, because a late retry could then save twice.

**Test.** `layers_keep_mistakes_rare_beyond_the_first_ones_capacity` in `crates/control/control/src/catalog/past_writes.rs`.

**Cost.** The layers take room from tables. Bounded memory cannot hold every id, so on workers of 64 MiB the refusals still rise after about 420,000 saves.
