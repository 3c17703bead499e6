# A retry inserted twice after a recovery

Bug 884, a known issue of release 0.3.0.

**How it showed.** After `recover` and `table put`, an INSERT with a request id ran a second time.

**Cause.** Only the lost catalog had the ids.

**Fix.** `recover` writes them as layers of the Bloom filter that the catalog already has for old writes. `table put` finds them two folders above the table, and adds them
to the new catalog before it publishes. A layer is known by its hash, so many tables add it once. Whole outcomes were rejected, because their fingerprints name
versions of tables that the new cluster lacks. So was a file in each table's folder, which other programs read as plain Parquet.

**Test.** `a_request_id_survives_the_recovery_of_its_table` in `tools/reproductions/request_ids.py`, and `an_inherited_filter_has_every_id_and_is_stored_once`.

**Cost.** One request, one command and one field in format 13. The retry exits with 2, and not with its first outcome. One table brings the ids of all, and a table that
was moved out of the output brings none. The layers stay for good, in at most a quarter of the catalog's budget. Beyond that, or before finalization, `table put` only warns.
