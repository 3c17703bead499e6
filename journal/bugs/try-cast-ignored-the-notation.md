# One bad cell made TRY_CAST misread the others

Bug 768, found by an independent model tester who followed up leads.

**How it showed.** With `decimal=,` and one `#REF!`, `1.200` became 1.2, and `2.300,5` NULL.

**Cause.** Any cast settled the doubt, although a cast knows only the standard notation.

**Fix.** Inference records how values are spelled, also after one that fits no type. A cast settles the doubt only if it would read them rightly.

**Test.** `try_cast_of_a_doubtful_column_keeps_the_stated_notation` in `tools/reproductions/files.py`. `crates/programs/cli/tests/input/doubts.rs` has variations.

**Cost.** Such a column needs `null=#REF!`, as the message says.
