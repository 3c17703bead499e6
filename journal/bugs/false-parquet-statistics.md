# Damaged statistics in a Parquet footer lose rows through pruning

Bug 166, found while checking the fixes for 0.2.1.

**How it showed.** With one flipped bit in a row group's maximum, a filter missed rows of that row group, and the job succeeded.

**Cause.** A footer has no checksum, and the row group that would show the damage is not read.

**Fix.** In part. Most writers store each bound of a number, a date or a time twice, in the old fields and in the new. If the copies differ, the bounds prune
nothing, so no single flipped bit in them loses rows. Bounds that contradict each other or their type, and those of unlisted writers, already pruned nothing.

At first only 32-bit and 64-bit values were compared, which left out the decimals that pyarrow writes. Now any type is.

Our own writer records a CRC-32 of all its statistics among the footer's keys. A scan that has pruned something reads such a footer once more, and prunes nothing if it differs.
`a_damaged_bound_in_an_export_loses_no_rows` shows that.

The rest was [closed after 0.3.1](../confirming-statistics.md). Until then it was open for other writers' files: a bound that has one copy, as those of strings and unsigned integers mostly have, a count of NULLs, and two copies that are equally false.
No fix can keep pruning. Take a file with no compression or page index whose row group holds `z` and whose footer falsely says `a`, and a sound file that holds `a` there.
They differ only inside that row group, so a reader that skips it in the sound file skips it in the damaged one. Pages' headers or a page index could give one more copy, but
they are optional, can be as false, and cost a read for each pruned chunk. See [how far a file is trusted](../trusting-parquet-files.md).

Trusting only bounds that have two copies would survive any one flipped bit. But it would end pruning by strings and by NULLs in nearly all files
of other writers, and would not pass the test below, so we did not build it.

**Test.** `a_flipped_bit_in_a_bound_of_numbers_loses_no_rows` in `crates/programs/cli/tests/input/cases/files.py`. `a_damaged_bound_in_a_parquet_footer_loses_no_rows`
there shows the rest.

**Cost.** A writer whose two copies differ for another reason gets no pruning by them.
