# A task of the Airflow DAG that timed out left its command running

Bug 453.

**How it showed.** Under Airflow's scheduler, a child of the script went on after the task's `execution_timeout`, and ran beside the retry. The
script forbids two runs for one day. No wrong totals were seen.

**Cause.** `subprocess.run` kills only the shell. Airflow kills the task's process group when the task is cleared, but not when it times out.

**Fix.** The DAG kills the script's children too, with `psutil`, which Airflow requires. The job goes on in the cluster, and the retry follows it.

**Test.** `a_task_that_times_out_leaves_no_process_behind` in `crates/programs/cli/tests/deploy/nightly.rs`.

**Cost.** None.
