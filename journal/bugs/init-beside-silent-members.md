# `cluster init` founded a second cluster while members were off

Bug 803, found by an independent model tester of the known issues.

**How it showed.** Three of five machines had no volumes, two were off, and `cluster init` on the three succeeded.

**Cause.** It went on if the listed workers outnumbered the silent peers.

**Fix.** It waits for every peer that `--without` does not name.

**Test.** `init_founds_no_second_cluster_while_members_are_off` in `tools/reproductions/old_disks.py`.

**Cost.** Founding before all `--peers` run takes an option.
