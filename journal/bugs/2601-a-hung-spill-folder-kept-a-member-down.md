# A hung spill folder kept a member from starting

Bug 2601, found by an independent model tester of the core.

**How it showed.** Two of three members restarted while the mount hung, and the cluster had no majority.

**Cause.** The folder's real path was looked up on the control thread, to deny it to queries. The check before that took 15 s as well.

**Fix.** The real path is looked up in the background, and the folder is denied by its names meanwhile. The worker waits 2 s for its check, and then starts. It still exits if that check ends with a refusal.

**Test.** `members_restart_while_the_spill_folder_hangs` in `tools/reproductions/hung_stores.py`, and the late refusal in `a_wrong_spill_store_setting_exits_with_2`.

**Cost.** A new worker whose store takes over 2 s to refuse it has joined when it exits.
