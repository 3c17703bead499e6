# A CSV file with no header could lose its first row

Found while checking the fixes for 0.2.1.

**How it showed.** In files that start `N/A,5.5`, `007,x`, `1,x` above `A2,y`, or `x,` above `y,1`, the first row became the names of the columns.

**Cause.** One text field above typed values counted as proof of a header, whatever the other fields were. Columns of text and empty fields were not
looked at.

**Fix.** A first line with any field that looks like a value is refused, unless those fields are years or number the columns. Where no name stands
above typed values, so is one with an empty field after the first, or with a field that recurs in its column. A line of text with none of these signs
is the same bytes as a header, and `header` defaults to `true`.

**Test.** `a_first_row_that_is_unlike_the_others_is_not_taken_for_a_header` in `crates/data/datasource/tests/formats/csv_content.rs`.

**Cost.** Some real headers now need `header=true`, such as `id,5` above numbers, or `word` above a list of words that has "word".
