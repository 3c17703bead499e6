# A cluster waited for ever after a reboot in which a few workers changed addresses

Found while checking the fixes for 0.2.1.

**How it showed.** After a power cut, no leader was elected if one worker of three had a new address. The fix for [old disks](old-disk-among-replaced-workers.md)
added the case of two workers of five that had swapped addresses, because they no longer answer for each other.

**Cause.** Every message to a member went to the address in its record, which only a leader can correct. So the moved workers could take no part in the
recovery round that must come before the election.

**Fix.** Until its record changes, a member is sent its messages at the address from which it last wrote. It may then be elected, so a leader corrects its own record.

**Test.** `a_cluster_comes_back_from_a_power_cut_in_which_a_minority_changed_addresses` in `crates/control/consensus/tests/log/restarts.rs`.

**Cost.** None. An empty disk at the address in a member's record still counts as the loss of that member's disk.
