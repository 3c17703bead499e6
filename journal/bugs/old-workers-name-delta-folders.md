# Workers of 0.3.0 still write Delta folders that `deltalake` mishandles

Bug 980, found by an independent model tester.

**How it showed.** With a new client and old workers, a row that `deltalake` had deleted from the partition Tromsø stayed.

**Cause.** The workers name the folders, so the old ones still have bug 738.

**Fix.** That of [bug 1420](1420-an-export-mixes-two-builds.md): workers of another build write no partitions.

**What failed.** We gave up at first, because an upload cannot be renamed, and a refusal would stop a nightly job during its upgrade. A second attempt had the client rename or copy
the files before the commit. It worked, but took 80 lines to undo one of the old workers' several faults.

**Test.** `old_workers_write_delta_folders_that_deltalake_can_change` in `tools/reproductions/passed_values.py`.

**Cost.** See bug 1420.
