# The audit took its own memory for a worker's

Found while checking the fixes for 0.2.1. The bug was in the tests, and no worker exceeded its cap.

**How it showed.** On a busy machine, two fault tests reported that one worker of 64 MiB had taken 489 and 543 MiB. No worker's own report showed that.

**Cause.** `posix_spawn` can return before the kernel has replaced the child's pages with those of the new program. Until then `/proc` shows the
parent's command line and the parent's `VmHWM`, and the audit takes its first sample at once. A parent of 500 MiB that started `sleep` 12,000 times on that machine
saw its own peak 45 times, and its own command line in all 45.

**Fix.** The audit takes no sample while the worker shows the audit's command line, as it already did for the worker's children. The worker's own `VmHWM`
is read by every later sample, so nothing is missed.

**Test.** `a_process_that_still_shows_the_pages_of_the_watcher_is_not_measured` in `tools/audit/src/process_tree.rs`.

**Cost.** None.
