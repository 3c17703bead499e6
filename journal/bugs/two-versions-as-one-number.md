# The versions 1.1 and 1.10 were one number

Bug 784, found by an independent model tester of the known issues.

**How it showed.** Three versions counted as two.

**Cause.** DOUBLE holds both.

**Fix.** A CSV column with up to 256 distinct fractions, of which one has two spellings, may only be used in arithmetic or parsed.

**Test.** `two_version_numbers_are_not_one_number` in `tools/reproductions/files.py`. `crates/programs/cli/tests/input/doubts.rs` has variations.

**Cost.** Prices that are typed as both 1.5 and 1.50 need `types` to be grouped or matched. Bug 963 narrowed the rule to that.

**What was rejected.** Making the column text would sort prices wrongly.
