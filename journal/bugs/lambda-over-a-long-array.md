# A lambda could not read an array of some hundred elements

Bug 683, found by an independent model tester of values and functions.

**How it showed.** `arrays_overlap` of two arrays of 768 doubles ran out of memory.

**Cause.** Each element got a copy of the columns that the lambda reads, all at once.

**Fix.** The elements are taken in slices, with 64 KiB of copies each.

**Test.** `a_lambda_may_read_an_array_of_some_hundred_elements` in `tools/reproductions`.

**Cost.** The time still grows with the square of the length.
