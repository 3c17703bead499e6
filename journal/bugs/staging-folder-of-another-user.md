# Only the same user removed the folder of a killed rewrite

Bug 376, which came from the fix of [bug 341](late-file-of-a-killed-rewrite.md). No release has it.

**How it showed.** The staging folder of a rewrite that was killed during its swaps outlasted every export of another user, against promise 2.7.

**Cause.** Another user's record was ignored, since it could be forged, and a folder with an unread record is kept.

**Fix.** The clean-up reads any user's record. A forged one can only have a folder removed that would be removed without it. Moving files still needs the user's own.

**Test.** The case of bug 376 in `tools/reproductions/output.py`.

**Cost.** None.
