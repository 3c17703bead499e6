# Passes over equality deletes ran out of memory or time

Bug 1086, found by an independent model tester of connectors.

**How it showed.** 60,000 deletes in a zstd file failed at 64 MiB. Five million on 20 million rows reached the limit on processor time.

**Cause.** The fix of 756 read the whole data file for every 25,000 keys or so, while the file of deletes was open.

**Fix.** Keys that outgrow their set are sorted on disk with the keys and positions of the slice's rows. One file is open at a time.

**Test.** `equality_deletes_in_parts_leave_room_for_both_files` in `tools/reproductions/lakes.py`.

**Cost.** Each slice sorts all of the deletes. The sort reports no progress, so enough keys can still reach the limit on processor time.
