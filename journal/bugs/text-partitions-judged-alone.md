# A partition in text was judged without its neighbours

Bug 1087, found by an independent model tester of the fixes to exports.

**How it showed.** `'0e1'` was refused beside `000` and `abc`, which the fix of 937 caused. Outside UTC, a time in text still got a second folder.

**Cause.** Each value was inferred alone, and as UTC.

**Fix.** A level with a folder that is plainly text is compared as text. A time in text is refused if it differs from all the folders in having an offset.

**Test.** `a_partition_in_text_is_not_added_beside_its_own_value` in `tools/reproductions/replacing.py`.

**Cost.** None.
