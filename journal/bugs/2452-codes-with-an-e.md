# The codes 100 and 1E2 were one number

Bug 2452, found by an independent model tester who used the product as a new user.

**How it showed.** The doors `"100"`, `"1E2"` and `"7"` became doubles, so two were one group.

**Cause.** The doubt about quoted numbers counted only unsigned values with a point. Nothing doubted an exponent in CSV.

**Fix.** Any quoted fraction or exponent is doubtful. So is a column that has only digits and values like `1E2`. A sign, as in R's `1e+05`, or a fraction in the
column still shows that they are numbers, and so does JSON's own syntax. Taking such a column for text would have been a new guess, so the statement asks for `types`.

**Test.** `codes_with_an_e_between_digits_are_not_taken_for_numbers` in `tools/reproductions/storing.py`.

**Cost.** A CSV column of numbers such as `100` and `1e6` needs `types`.
