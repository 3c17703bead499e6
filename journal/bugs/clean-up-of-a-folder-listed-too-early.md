# A slow clean-up removed the only copy of a half-done rewrite

Bug 493.

**How it showed.** A rewrite stalled for a minute before its swaps. Another export listed its staging folder and stalled too, while the first went on and was killed between two swaps.
The second then removed the folder, which had the only copy of some rows.

**Cause.** The clean-up listed the folder before it took the lock that shows that its client has ended.

**Fix.** It takes a shared lock first.

**Test.** The case of bug 493 in `tools/reproductions/output.py`.

**Cost.** None.
