# One worker whose mount hung held up each export for 300 s

Bug 105 of the audit of `bdc434ae`.

**How it showed.** An export that takes a second took five minutes while the mount of its output hung on one worker of three.

**Cause.** A part had one attempt at a time, and the client waited for as long as the worker answered pings.

**Fix.** An attempt that takes over 20 s, and four times as long as the slowest that has succeeded, gets a speculative attempt on another worker, and in the
end in the client. The first to succeed is accepted. A worker that is overtaken gets no more parts. At most eight parts are speculative at once.

**Test.** `one_worker_whose_mount_hangs_does_not_hold_up_an_export` in `tools/reproductions/operations.py`.

**Cost.** A slow part may be written more than once. The next export waits 20 s for the same worker again.

**Speculative attempts then cost an export its healthy workers.** They went to workers whose slots the export itself was filling, failed there after 10 s, and counted
against those workers. With three workers whose first parts took 45 s, the client wrote 49 of 63 MiB. An attempt now goes only to a worker that has a slot which
the export is not using. If there is none, a speculative attempt runs in the client, and any other waits. So the slots of a worker that has failed no
longer overfill the others either. The test is `no_attempt_goes_to_a_worker_whose_slots_the_export_fills` in `crates/programs/client/src/output/dispatch.rs`.
