# The clean-up of staging folders followed a link

Bug 492.

**How it showed.** Someone put a link named `.tidewater-staged-…` beside an output. It led to a folder that held only a folder `output`, which the next export deleted.

**Cause.** The clean-up went by the name, and did not look at the entry's type.

**Fix.** It skips all but real folders. Someone who may rename entries beside the output can still exchange one for a link after that check, as they can the output itself.

**Test.** The case of bug 492 in `tools/reproductions/output.py`.

**Cost.** None.
