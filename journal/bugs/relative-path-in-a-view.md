# A view's relative path followed each reader's working folder

Bug 949, found by an independent model tester, as a lead.

**How it showed.** Two clients got different rows from one view. Besides, an unnamed subquery of a view had the view's internal marker in its name, since the fix of bug 620.

**Cause.** The text was stored as written, and names were printed from the expanded text.

**Fix.** Paths are made absolute when the view is created, as for LOCATION. Names leave the marker out.

**Test.** `a_view_reads_the_same_file_from_every_folder` in `tools/reproductions`.

**Cost.** Older views keep their relative paths. A view's path may have no password.
