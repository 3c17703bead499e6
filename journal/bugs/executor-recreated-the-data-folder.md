# An executor made a deleted data folder again, without its marker

Bug 823, found by an independent model tester of membership.

**How it showed.** `cluster up` then refused the folder as a stranger's, and stopped the healthy workers too.

**Cause.** Starting an executor created its temporary folder with all its ancestors.

**Fix.** It creates only that folder and `runs/`.

**Test.** The case of this number in `tools/reproductions/leaving.py`.

**Cost.** Tasks fail on such a worker until it is restarted, and run on the others.
