# `job wait` confirmed a folder whose files had been emptied

Bug 1137, found by an independent model tester of the fixes to commits. No release had it.

**How it showed.** It exited with 0.

**Cause.** The seal of bug 1121 covered only the files' names.

**Fix.** It covers their sizes too.

**Test.** `a_sealed_folder_with_emptied_files_is_not_confirmed` in `tools/reproductions/replacing.py`.

**Cost.** None.
