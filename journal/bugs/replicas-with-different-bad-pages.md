# Replicas with different bad pages were neither read nor repaired

Bug 40 of the audit of `bdc434ae`.

**How it showed.** Each of two replicas had one bad page, in different places. A query that spanned both failed, and the file was never repaired.

**Cause.** Reads and repair started from the first byte at each holder, and gave it up at its first bad page.

**Fix.** A read that no holder can serve whole is halved until one can, down to single pages. What arrived before a transfer broke off is not kept,
because its end-to-end checksum comes last. When no holder can send a whole file, repair assembles it with such reads, from the worker's own replica
too. The old replica is replaced only by a complete one.

**Test.** `replicas_with_different_bad_pages_are_read_and_repaired` in `crates/data/storage/tests/replicas.rs`.

**Cost.** A read of a page that is bad everywhere takes some more round trips to fail. A repair that assembles a file takes 64 KiB of memory.
