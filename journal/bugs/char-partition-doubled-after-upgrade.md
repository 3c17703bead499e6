# A CHAR partition of 0.2 got a second folder

Bug 708, found by an independent model tester of the known issues.

**How it showed.** The same `--replace-partitions` before and after the upgrade left `code=ab` beside `code=ab  `.

**Cause.** Values of a CHAR are now padded, and folders were matched by their exact text.

**Fix.** For a CHAR column, folders are matched without their trailing spaces. A folder that already has both is refused, and names them.

**Test.** `a_char_partition_of_the_previous_release_is_replaced` in `tools/reproductions/replacing.py`.

**Cost.** None.
