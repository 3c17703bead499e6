# A DELETE by long ids in JSON strings removed their neighbours

Bug 761, found by an independent model tester of file formats.

**How it showed.** A list of one tracking number of 22 digits deleted all 50 parcels.

**Cause.** Quoted digits became a DECIMAL, and a decimal beside a string is compared as a DOUBLE. The guard looked only for literals in the syntax.

**Fix.** The statement is refused wherever [the bound plan](../uses-of-text-columns.md) matches quoted or long whole numbers with strings, or long ones with doubles. That covers CSV too.

**Test.** `long_ids_in_json_strings_match_only_themselves` in `tools/reproductions/files.py`. `crates/programs/cli/tests/input/doubts.rs` has variations.

**Cost.** Such a join needs `types` or a cast, even if its ids are short.

**What was rejected.** Reading all quoted digits as text would make `max` of a BigQuery export silently wrong.
