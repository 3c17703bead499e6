# VACUUM left erased values in files that it did not report

Bugs 2089 and 2090, found by an independent model tester of lake tables, and 2633, found by an independent model tester of Iceberg in S3.

**How it showed.** After DELETE and VACUUM, an erased key was still in a Hive file named `000000_0`, in an Iceberg delete file of an empty table, and in the `_SUCCESS` object of a write to S3, which lists its partitions.

**Cause.** The listing had only files with five extensions. No commit ever removed a delete file.

**Fix.** Every file is listed, and the metadata decides. A commit that removes data files also removes the delete files that apply to none of the rest, by the specification's rules, and VACUUM does that for those
that are left from before. A write's markers go when one of its files does.

**Test.** The cases of these bugs in `tools/reproductions/vacuum.py`.

**Cost.** A change of an Iceberg table that has delete files reads its manifests and position deletes once more, for each try of its commit.
