# Workers of 0.3.0 still write Delta folders that `deltalake` mishandles

Bug 980, found by an independent model tester.

**How it showed.** With a new client and old workers, a row that `deltalake` had deleted from the partition Tromsø stayed.

**Cause.** The workers name the folders, so the old ones still have bug 738.

**Fix.** None. It is open until the workers are upgraded.

**What failed.** Two remedies were considered, and not built. The client cannot rename an upload to S3. Refusing the commit would stop a nightly job in the middle of a rolling upgrade, for files that are valid Delta.

**Test.** `old_workers_write_delta_folders_that_deltalake_can_change` in `tools/reproductions/passed_values.py`. It is expected to fail.

**Cost.** None.
