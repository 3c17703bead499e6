# An export of a wider `CHAR` left a folder that was refused

Bug 1331, found by an independent model tester of the fixes to input. Before the fix of [bug 1102](char-partitions-beside-text.md) the folder was read, but comparisons missed rows. No release had it.

**How it showed.** A `CHAR(5)` was exported into the partitions of a `CHAR(3)` with exit code 0, and queries of that column then failed.

**Cause.** Where no name has padding, the result is not converted, so it kept its own length.

**Fix.** A `CHAR` of another length is refused there before anything is written.

**Test.** `an_export_of_a_widened_char_leaves_its_folder_readable` in `tools/reproductions/replacing.py`.

**Cost.** Such an export needs `rtrim` or a new folder.
