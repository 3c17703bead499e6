# The staged files of a half rewritten folder were removed while it was moved aside

Bug 494, which the fix of [bug 342](retry-of-a-half-done-rewrite.md) left.

**How it showed.** A half rewritten folder was renamed, as one might to keep readers away from it. An export beside it then removed the staging folder, so no retry could finish the rewrite.

**Cause.** A missing receipt counted as deleted, even if the whole folder was missing.

**Fix.** While the output is missing, a staging folder stays if it has one of its listed files. Another folder under the output's name ends that.

**Test.** The case of bug 494 in `tools/reproductions/output.py`.

**Cost.** If the output was deleted for good, the staging folder stays until it is deleted too ([bug 377](staging-folder-that-is-still-needed.md)).
