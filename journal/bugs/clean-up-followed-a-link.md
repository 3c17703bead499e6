# The clean-up of staging folders followed a link

Bug 492.

**How it showed.** Someone put a link named `.tidewater-staged-…` beside an output. It led to a folder that held only a folder `output`, which the next export deleted.

**Cause.** The clean-up went by the name, and did not look at the entry's type.

**Fix.** It skips all but real folders. That check could be raced, which was [bug 496](clean-up-raced-by-a-link.md).

**Test.** The case of bug 492 in `tools/reproductions/output.py`.

**Cost.** None.
