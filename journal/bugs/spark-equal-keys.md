# The plug-in let two keys of a CUBE become one

Bug 91 of the audit of `bdc434ae`.

**How it showed.** With the keys `s` and `concat(s)`, the subtotals came back as copies of the detail rows, with the wrong `grouping_id`.

**Cause.** The plug-in tells keys apart by their text, and Tidewater by their syntax tree, which has no parentheses. `concat(s)` became
`("s")`.

**Fix.** A `concat` of one value is translated as that value. Grouping sets whose keys still differ only in parentheses stay in Spark.

**Test.** A case each of `test_cases_in_which_the_engines_differ_on_their_own` and `test_explain_says_why_an_aggregation_stays_in_spark` in
`spark/tests/test_answers.py`.

**Cost.** Those rare aggregations run in Spark.
