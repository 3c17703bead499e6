# A power cut during `cluster init` needs an operator

Bug 1152, found by a model fixer when the models stopped passing `--replace-lost-disk`. The fix of [bug 800](empty-folder-vouched-for-an-old-disk.md) caused it. It is open.

**How it showed.** If the first founder reboots after it has written its log, and the others restart before they have written theirs, nobody is elected. Repeating
`cluster init` does not help. No table can exist yet.

**Cause.** The founder needs an answer from every member, and an empty worker no longer gives one.

**Fix.** None is safe. The disks are as they would be if the founder had a backup from that moment, and the others' volumes were not mounted. To go on would then fork
the log under the same cluster id. Start the empty workers once with `--replace-lost-disk`, or empty the founder's folder.

**Test.** `expected_failure_an_interrupted_founding_ends_although_no_disk_is_declared_lost` in `crates/control/consensus/tests/log/founding.rs`.

**Cost.** Availability, in a window of a few writes.
