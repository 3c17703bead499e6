# The default of `lag` was still rounded if the field of `date_part` was computed

Bug 412, found by trying to break the fix of [bug 402](default-of-extracted-seconds.md).

**How it showed.** `lag(date_part(('second'), t), 1, 0.5)` gave 0 for the first row, where Spark gives 0.5.

**Cause.** Only a plain string was recognized as that field.

**Fix.** Any field that is not a literal counts as seconds.

**Test.** `windows` in `crates/programs/cli/tests/slt`.

**Cost.** A default that would be rounded is also refused if that field is another.
