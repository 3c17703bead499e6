# One model for reading text files

## The problem

In 0.2.1 a column had the first type that held every sampled value, and was otherwise text. Text holds anything, so inference could not fail,
and that was the fault. One `\N`, a decimal comma or an hour without its zero made a column text, and `max` then said that 9 is more than 100.
Lines had the same flaw: whatever had the right number of fields was a row, and a first line that showed no sign of being a row was the header.
About twenty small files, written as spreadsheets and databases save them, gave wrong answers or needless refusals.

## The model

1. **Evidence.** Each sampled field is read in three notations (standard, `1,234.5` with `1/31/2027`, and `1.234,5` with `31/1/2027`), and is classed by its shape.
   A notation only rewrites text into the standard form, so the lossless parsers still judge every value.
2. **Verdict.** One reading fits, and the column is typed. Or its shapes are words and codes, and it is text. Anything else is a doubt.
3. **Doubts** are kept with the table, and fail only a statement that reads the column. A doubt about the header affects every statement. The statement's
   own text may settle a doubt: by naming a column of the first line, or by only converting a doubtful column.
4. **Workers guess nothing.** The plan gives each column's notation. A batch goes to the standard parser first, and is rewritten only if that fails.

## Options that lost

These were reasoned against the example files, and not built.

| Option | Why not |
|---|---|
| Refuse any column that mixes numbers and words | House numbers, invoice numbers and film titles are such columns. So codes, or a majority of words, make text |
| Make a bad cell NULL | A sum is then silently short. Only markers that programs write for NULL are NULL |
| Require `header` unless the query names a column | `table put trips.csv` in the README would need it, though `fare` above numbers settles it |
| Skip a title unasked | Every worker would have to find it again in every file, and a wrong guess loses rows. The message gives the `skip` |
| Make every column of integers a DOUBLE, for late fractions | It rounds large ids, and changes the type of every result |
| Infer from every row, always | The client would parse all the input once more. Tables of up to 8 MiB are read whole, and `sample_rows=all` does it on request |
| Give a column with no values the null type | `table put` would store an empty column of notes as INT. It is text unless the statement cannot be planned that way |
| Refuse JSON arrays and objects outright | `SELECT *` is how people first look at a file. They may be copied, but not computed with |
| Match braces in all JSON | It adds a pass over each byte. The reader takes lines until one is not an object |

## Wrong guesses

- That a leading zero is the only sign of a code. `192.168.100.200` is a valid number with points between its thousands, and so is the telephone number `912 345 678`.
- That rows of only commas can always be skipped. Programs write a row of NULLs the same way. The next guess was to skip them if some column is never NULL otherwise.
  That counted 2 rows in a pandas file of 3, where 0.2.1 was right. No evidence tells the two apart, so they are always refused, though that costs a spreadsheet's user an option.
- That the shapes need to know only the dates that the notations read. Of about 100 further files, 18 with dates or amounts were still silently text:
  Czech, Finnish and Japanese dates, those of SAS, Oracle and web logs, `100,50 kr` and `12,34,567`. A shape now needs only a day, a month and a year among words that a timestamp could have.
- That only semicolons suggest points between thousands. Excel's "Unicode text" has tabs in every locale, and its `1.200` above `950` was read as 1.2.
- That typing more columns can only make old queries fail loudly. `split_part(day, '/', 3)` cast the new DATE back to text and returned an empty string.
  So a query that parses such a column itself gets the text as it is written. Through an alias, a cast or `lower` it still got an empty string, and is now refused.
- That the sample is enough to find a row of totals. It is the last row, so in a file of 10 MB it doubled the sum. The task that reads the end of a file now checks that one row.
- The first check for titles took a line of spaces above the header for one.

## Cost

A clean row of CSV gains a few comparisons, and a clean batch is parsed as before. A scan of four columns in 3 million rows took 3.4 and 4.1 s before, and 4.6 and 2.1 s after.
As JSON it took 8.6 and 7.5 s before, and 11.5 and 5.7 s after. These were lightly optimised builds on an overloaded machine, so they rule out only a large loss.

## What is left

Whole columns of `Jan-27`, `12kg`, `2 days 01:00:00` or `0012.50` are text. They are as often labels or codes, and no option would read the first three.
A first fraction after the sample of a larger table still fails the job, with the advice to state DOUBLE. Restarting the statement with that value as evidence would remove this.
`Oslo,unknown` above `Bergen,5` is taken for a header, as `depot,kg` is.

## A second review

| What it found | Tried or considered | Chosen |
|---|---|---|
| Subtotals in the middle of a file counted as rows | Refusing every row that starts with `Total` or `sum`. That would refuse a file of word counts, or one with the customer Total | A report with subtotals nearly always ends in one, so the check of the last row now knows `Oslo Total`. Earlier rows were at first refused only for `Subtotal`, or `Total` beside an empty field. That left a bare `Total` in the middle as data, so it is now refused too if it has a capital. The customer Total needs `totals=keep`, and word counts do not |
| `id = '0123'` matched the JSON string `"123"` | Reading quoted numbers as text, which would sort BigQuery's exports wrongly. Reading them as text only when compared with a string, which changes ORDER BY in the same query | The two readings differ only for a string that is not how its number prints, so only that comparison is refused |
| `"101,102"` became 101102 | | Doubtful if every value is groups of three digits. One `1,200` shows that they are numbers |
| `Jan-27`, `5.1.27` and `0012.50` stayed text | | Doubtful. `5.1.27` is a version if the column has another, such as `1.2.3`. `2027-01` stays text, since it sorts rightly |
