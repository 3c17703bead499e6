# A small query left objects in the spill store

Found by an independent model tester of disks.

**How it showed.** A worker was stopped during a printed join. Its objects stayed until the next write to the cluster.

**Cause.** The sweep deletes the folders of jobs that were accepted before its version of the catalog. An unlogged job does not raise that version, and its end started no sweep.

**Fix.** Its end starts the sweeps too. A folder of the sweep's own version goes if an earlier sweep had already listed it, since its job then began before the list of open jobs was made.

**Test.** `the_objects_of_a_small_query_go_although_their_worker_was_killed` in `tools/reproductions/spill_store.py`. Its first version passed without the fix, because slow links made the query a logged one.

**Cost.** Up to one listing a second while small queries run beside a store.
