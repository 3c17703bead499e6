# Listing long views took the leader over its cap

Bug 838, found by an independent model tester of recorded histories.

**How it showed.** 64 clients ran SHOW TABLES on 60 views of 40 KiB, and a leader of 64 MiB exceeded that.

**Cause.** The leader's turns counted a reply by its entries, so it built dozens of 2.4 MB at once.

**Fix.** A definition counts by the length of its text.

**Test.** `many_clients_that_list_long_views_keep_the_leader_within_its_cap` in `tools/reproductions/limits.py`.

**Cost.** Such listings are served one in each step.
