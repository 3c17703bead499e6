# A large broadcast lowered the limit on a row

Bug 850, found by an independent model tester of shuffles and memory.

**How it showed.** A row of 1.8 MB could be sorted beside a NOT IN of 100 values, and not beside one of 150,000.

**Cause.** The limit was derived from the memory that the planned broadcasts leave.

**Fix.** It is derived from the memory before them. A job whose scan needs more than the broadcasts leave keeps the lower figure, because the same one limits the scan.

**Test.** `a_long_row_may_be_sorted_beside_a_large_broadcast` in `tools/reproductions/limits.py`.

**Cost.** None known. A row is still limited to a sixth of the memory that is really left.
