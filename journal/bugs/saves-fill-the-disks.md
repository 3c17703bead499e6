# A cluster whose saves filled its disks stopped, and could not drop a table

Bug 30 of the audit of `bdc434ae`.

**How it showed.** After inserts had filled every disk, a few more jobs used up the ballast of the log. There was then no leader, and every command
exited with 4, also after a restart.

**Cause.** Only the leader's choice of workers for uploads and repair left a reserve. The store kept nothing back for a job's result, and did not
check the writer's own replica at all.

**Fix.** The store checks every write to a replica against a reserve for two snapshots and the log between them. It counts the writes in progress, so
concurrent transfers cannot take the reserve together. The leader uses the same figure when it chooses workers for uploads, repair and rebalancing.

A query's result is a replica too, so at first even `SELECT count(*)` failed on disks that were full up to the reserve. Each worker now tells its store
which open jobs save no table, and their results may take a third of the reserve. Runs and spills are not limited: a worker that cannot write its log drops them.

**Test.** `a_cluster_whose_tables_fill_its_disks_can_still_drop_one` in `tools/reproductions/saved.py`, which needs small file systems.
`only_a_query_may_take_a_part_of_the_reserve` in `crates/data/storage/src/reserve.rs`, and `every_store_learns_which_open_jobs_save_no_table` in
`crates/control/control/tests/scenarios/jobs.rs`.

**Cost.** Replicas can use 16 MiB less of each disk at a cap of 64 MiB, and 176 MiB less from a cap of 1,344 MiB. On disks that are full up to the reserve,
a query whose result needs more than a third of it fails until a table is dropped. Each write to a replica asks for the free space. A disk that is full
already, or that other programs fill, still needs room made by hand.
