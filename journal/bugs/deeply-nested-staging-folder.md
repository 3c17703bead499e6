# A staging folder with deeply nested folders was never removed

Bug 517, which the fix of [bug 496](clean-up-raced-by-a-link.md) caused.

**How it showed.** A staging folder had more than 256 levels, as a hidden folder of a replaced partition can. Every later export left it, with all that came later in its listing, against promise 2.7.

**Cause.** The removal failed at its limit, in the same place each time.

**Fix.** It moves the folder at that limit to the top of the staging folder, and goes on.

**Test.** The case of bug 517 in `tools/reproductions/output.py`.

**Cost.** It takes one later export for every 256 levels.
