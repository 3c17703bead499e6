# One worker whose mount hung held up each export for 300 s

Bug 105 of the audit of `bdc434ae`.

**How it showed.** An export that takes a second took five minutes while the mount of its output hung on one worker of three.

**Cause.** A part had one attempt at a time, and the client waited for as long as the worker answered pings.

**Fix.** An attempt that takes over 20 s, and four times as long as the slowest that has succeeded, gets a speculative attempt on another worker, and in the
end in the client. The first to succeed is accepted. A worker that is overtaken gets no more parts. At most eight parts are speculative at once.

**Test.** `one_worker_whose_mount_hangs_does_not_hold_up_an_export` in `tools/reproductions/operations.py`.

**Cost.** A slow part may be written more than once. The next export waits 20 s for the same worker again.
