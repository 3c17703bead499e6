# Concurrent readers of a healthy cluster failed with "no replica could be read"

Bug 29 of the audit of `bdc434ae`.

**How it showed.** From about 16 concurrent clients of workers of 64 MiB, most queries exited with 1 and a message that looked like the loss of a
table.

**Cause.** A worker at its limit of connections closes the least recently active one, even during a request. A reader gave a holder up for good at its
first error.

**Fix.** Once every holder has failed, a read goes back to those that closed or reset its connection, with a jittered backoff, for up to 30 s without
progress. Holders that refuse connections, are silent or have been declared dead are not asked again. A transfer that broke off is continued in
smaller pieces, which also finds out whether a bad page was the cause. The limiter still evicts by activity alone: if it spared requests in progress,
stalled readers could hold every place.

**Test.** `readers_outlast_a_holder_that_is_at_its_limit_of_connections` in `crates/data/storage/tests/replicas.rs`.

**Cost.** A client's read fails 30 s later than before if its holders are gone behind a proxy that accepts connections and closes them.
