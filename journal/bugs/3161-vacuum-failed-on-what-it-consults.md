# VACUUM failed on things that it only consults

Bug 3161, found by an independent model tester of the latest fixes.

**How it showed.** It failed for a damaged metadata file that had long left the log, and in a catalog that answers a listing of namespaces with 501.

**Cause.** Both looks were new, and passed on every error.

**Fix.** Such a file could only show more files to delete, so those now stay. A catalog that cannot list namespaces has none to look in.

**Test.** The cases of this bug in `tools/reproductions/vacuum.py`.

**Cost.** The files of snapshots that only a damaged file leads to are not deleted.
