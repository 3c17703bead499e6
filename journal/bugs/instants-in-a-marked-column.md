# True instants in a marked column lost their offsets

Bug 1138, found by an independent model tester of the fixes to commits. The first fix of [bug 1090](times-returned-from-a-saved-table.md) caused it, and no release had it.

**How it showed.** A saved column had times from Delta partitions without an offset, and also true instants. A statement that wrote them to a Delta table logged all of them without an offset.

**Cause.** That fix marked the whole column, and a mark on a column cannot speak for each row.

**Fix.** The mark was taken out.

**Test.** It has none of its own, since the code is gone.

**Cost.** Bug 1090 needed another fix.
