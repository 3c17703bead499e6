# Jobs could not read a file whose last replicas were unlisted and had different bad pages

Bug 248, found while checking the fix of [bug 233](move-trusted-an-old-replica.md).

**How it showed.** A file's holders were all down, or had lost it. Two other workers had old replicas, each with a flipped bit in another page. Both were kept, and clients read
the table from them, but jobs could not, and it was never repaired.

**Cause.** Tasks and fetches read only from listed holders, and a replica is listed again only if it is intact. Listing it without that check [lost data](move-trusted-an-old-replica.md).

**Fix.** A worker that keeps a corrupt unlisted replica, because fewer than two holders are up or because they cannot serve the file, rebuilds it. It asks every live worker
for the file, as clients do, and assembles a temporary replica from the intact pages. That replaces the corrupt one only once every page has passed its checksum. From then on it is
like any intact unlisted replica: repair lists it again after a fetch has read it, or it is deleted once the holders serve the file.
The leader is unchanged, and so are the conditions for a deletion, except that one waits for a running rebuild. No format or message changed.
A replica that gives a read error, as a bad sector does, is rebuilt too. At first only one that had failed a checksum was.

**Test.** `corrupt_unlisted_replicas_are_listed_again_only_once_one_has_been_rebuilt` in `crates/control/control/tests/scenarios/tables.rs`,
`a_rebuild_finds_unlisted_replicas_and_replaces_nothing_unless_every_page_is_intact` in `crates/data/storage/tests/replicas.rs`, and the two cases
`unlisted_replicas_with_different_bad_pages_…` in `tools/reproductions/saved.py`. The simulator rebuilds only from an intact replica, because it does not model pages, and seldom gets that far: no rebuild succeeded in 25,000 seeds.

**Cost.** A rebuild asks each live worker, once more for each replica that it finds, and copies the file through a buffer of 64 KiB. A worker runs one at a time, beside any fetch,
and is throttled like repair while jobs run. If a page is bad everywhere, it tries again every 5 s until the table is dropped or a holder serves the file.

**What it does not cover.** A job that reads such a file before the rebuild retries as for any unreadable input, and can fail. A rebuild asks no worker that is shown as down,
and needs room for a second copy of the file.
