# A worker whose data disk hung was never called slow

Found by an independent model tester of saved tables.

**How it showed.** Its log worked and its replicas' writes hung. It stayed `up`, and each urgent copy to it cost 30 s.

**Cause.** A probe's limit is a multiple of the suspect's throughput, which was zero, so in an idle cluster every trial was passed. The probe hung too, and the thread that measures the load waited for it. Opening a file did not count as busy time.

**Fix.** The limit is at least 1 MiB/s, nothing waits for a probe's thread, and the meter counts the time of an open, and of the question about free space that a worker asks every second.

**Test.** `a_disk_that_hangs_in_an_idle_cluster_is_slow` in `crates/control/control/src/leader/slow/tests.rs`, and `a_worker_whose_data_hangs_is_slow` in `tools/reproductions/hung_stores.py`.

**Cost.** None.
