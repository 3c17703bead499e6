# A silent upload was given 22 minutes

Bug 1921, found by a model reader of the fix of bug 1565.

**How it showed.** It was only read about. An upload counted as moving while any connection of its process did.

**Cause.** The HTTP library does not say which socket a request uses.

**Fix.** A connection counts only if it could be the upload's: it began to send within the first timeout, has bytes waiting, and has not delivered more than the upload has. Messages leave nothing waiting, and a shuffle soon passes the size. The bound of 4 KiB/s is gone, since the size now bounds the wait.

**Test.** `other_connections_do_not_keep_a_silent_upload_waiting` and its neighbours in `crates/data/s3/src/sending.rs`.

**Cost.** None. An attempt that reads objects still gets a second for each 16 KiB, so one that hangs for another reason than the store is ended by a speculative attempt. Every request to the store has its own timeout.
