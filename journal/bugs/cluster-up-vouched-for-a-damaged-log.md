# `cluster up` vouched for a damaged log

Bug 1002, found by an independent model tester of the fixes for old disks.

**How it showed.** With one folder away, one log damaged and one worker behind, a local cluster served an old table.

**Cause.** The fix of bug 800 looked for a marker that a damaged worker writes only once it has started.

**Fix.** The logs are read before any worker starts.

**Test.** The cases of this number in `tools/reproductions/vouching.py`.

**Cost.** One more reading of each log, if a folder is missing.
