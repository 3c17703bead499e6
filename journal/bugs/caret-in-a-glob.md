# The glob `[^a]` read the file that it was meant to leave out

Bug 421, found while checking the fixes for 0.2.1.

**How it showed.** `t/[^a].csv` read `a.csv` and no other file, with exit code 0. A shell and Hadoop take it for every file but that one.

**Cause.** The `glob` crate negates a class only by `!`, and takes `^` for an ordinary character, as Python does.

**Fix.** A glob with `[^` is refused, on a disk and in S3, and the message says to write `[!`. A path that exists is still no glob.

**Test.** `a_class_that_starts_with_a_caret_is_refused` in `crates/data/datasource/tests/formats/listing.rs`.

**Cost.** A class that is meant to match a caret must not start with it.
