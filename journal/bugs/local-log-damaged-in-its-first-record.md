# A local cluster needed two starts after damage to a first record

Bug 1003, found by an independent model tester of the fixes for old disks.

**How it showed.** The first `cluster up` exited with 4 after 45 s.

**Cause.** That of [bug 1004](damaged-first-record-gave-no-answer.md).

**Fix.** The same.

**Test.** The cases of this number in `tools/reproductions/vouching.py`.

**Cost.** None.
