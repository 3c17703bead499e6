# An export to a hung mount held every slot

Bug 2602, found by an independent model tester of the core.

**How it showed.** A query of high priority got no slot, and failed at its limit.

**Cause.** The leader does not know of an export's tasks, so nothing preempted them.

**Fix.** The worker ends such a task once it has neither computed nor reported progress for 10 s, if other work waits for a slot. The client then tries elsewhere, and finally itself.

**Test.** `jobs_get_slots_beside_an_export_whose_folder_hangs` in `tools/reproductions/hung_stores.py`.

**Cost.** On a busy cluster, an export whose single write takes over 10 s goes through the client. A process whose request a FUSE server has already read [cannot be killed](hung-disk-ignored-sigterm.md), and keeps its slot.
