# A link could still lead the clean-up into another folder

Bug 496, which the fix of [bug 492](clean-up-followed-a-link.md) left.

**How it showed.** Someone exchanged an old staging folder for a link while an export was removing it, and the export deleted what the link led to.
Without any race, a link to the staging folder of another output of the same name made an export delete the record of its swaps, so a late file there was later removed.

**Cause.** The clean-up checked the entry's type once, and then used its path. The recovery of late files did not check it.

**Fix.** Both open the folder without following a link, and delete only through that handle.

**Tests.** The cases of bug 496 in `tools/reproductions/output.py`.

**Cost.** A staging folder with more than 256 levels of folders was not removed, which was [bug 517](deeply-nested-staging-folder.md).
