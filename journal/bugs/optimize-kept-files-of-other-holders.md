# OPTIMIZE did not join files that have different holders

Bug 827, found by an independent model tester of the known issues.

**How it showed.** On eight workers, a table of twelve rows kept most of its twelve files.

**Cause.** A split joins only files that list the same holders, and OPTIMIZE grouped them in the same way.

**Fix.** It packs the sets of holders into groups of up to 64 MiB, and each file lists the holders of its whole group. A read
passes over those that lack the file.

**Test.** The case of this number in `tools/reproductions/leaving.py`.

**Cost.** A read may ask several workers. A group has at most 64 holders, and fewer in a table of over 2,000 files, so that the
plan stays small. A table that is spread more widely takes a second OPTIMIZE.
