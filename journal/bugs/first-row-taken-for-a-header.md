# A CSV file with no header could lose its first row

Bug 167, found while checking the fixes for 0.2.1.

**How it showed.** In files that start `N/A,5.5`, `007,x`, `1,x` above `A2,y`, or `x,` above `y,1`, the first row became the names of the columns.

**Cause.** One text field above typed values counted as proof of a header, whatever the other fields were. Columns of text and empty fields were not
looked at.

**Fix.** In part. A first line with a field that looks like a value is refused, unless those fields are years or number the columns, or two different names stand
above typed values. Where no name does, so is one with an empty field above typed values, one of which every field recurs in its column, and one with a field that
its column has in 1% of the sampled rows. The message gives the option that resolves it.

The first fix refused ordinary headers that 0.2.0 read: `word,kind` above a long list that has `word`, `id,weight,0.5`, `time,400,410,420`, `depot,01,02`, and concatenated
files. The second ignored a single field that recurs, however often, and so lost the first row of `Oslo,red` above `Bergen,blue` and `Oslo,green`. The third
refused `sex,smoker` above any number of rows such as `f,smoker`. So a field that is missing from a column of a few common values now outweighs one that is common.

The rest is open as bug 167. `Oslo,red` above `Bergen,blue` differs from `city,colour` above it only in the meaning of the words, as `N/A,-,5.5` above numbers does from
`id,weight,0.5`. Only to require `header` for every such file would be exact, and that would refuse most ordinary files of text. So `header` defaults to `true`.

**Test.** `a_first_row_that_is_unlike_the_others_is_not_taken_for_a_header` and `a_header_that_has_something_of_a_row_is_still_a_header` in
`crates/data/datasource/tests/formats/csv_content.rs`. `a_csv_file_of_text_with_no_header_keeps_its_first_row` in `tools/reproductions/input.py` is expected to fail.

**Cost.** A few real headers now need `header=true`, such as `id,5` above numbers, `name,2024` above text, and `key,value` above a few rows of which one starts with `key`.
So does `name,smoker` above unique names and `smoker` or `non-smoker`. Release 0.2.0 read the last two.
