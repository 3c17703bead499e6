# An undone rewrite passed for half done if its staged output could not be renamed

Bug 516, which the fix of [bug 497](kill-after-an-undone-rewrite.md) left.

**How it showed.** A rewrite undid its swaps after an I/O error, and both the rename of its staged output and the removal that follows failed too. The retry said that the unchanged folder was half rewritten.

**Cause.** The error of the rename was ignored, and the files were deleted in place.

**Fix.** The client then leaves its staging folder to a later export.

**Test.** The case of bug 516 in `tools/reproductions/output.py`.

**Cost.** That folder takes up space until then.
