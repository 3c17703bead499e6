# A CSV file with no header could lose its first row

Found while checking the fixes for 0.2.1.

**How it showed.** In files that start `N/A,5.5`, `007,x`, `1,x` above `A2,y`, or `x,` above `y,1`, the first row became the names of the columns.

**Cause.** One text field above typed values counted as proof of a header, whatever the other fields were. Columns of text and empty fields were not
looked at.

**Fix.** A first line with a field that looks like a value is refused, unless those fields are years or number the columns, or two different names stand
above typed values. Where no name does, so is one with an empty field above typed values, or of which every field recurs in its column. A line of text with
none of these signs is the same bytes as a header, and `header` defaults to `true`.

The first fix refused ordinary headers that 0.2.0 read: `key,value` above `key,x`, `id,weight,0.5`, `time,400,410,420`, `depot,01,02`, and concatenated files.
One field that recurs is therefore no sign, and `Oslo,red` above `Bergen,blue` and `Oslo,green` is a header, as it is for Spark and DuckDB.

**Test.** `a_first_row_that_is_unlike_the_others_is_not_taken_for_a_header` and `a_header_that_has_something_of_a_row_is_still_a_header` in
`crates/data/datasource/tests/formats/csv_content.rs`.

**Cost.** A few real headers now need `header=true`, such as `id,5` above numbers.
