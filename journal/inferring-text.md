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

## The exact rules

The manual of 0.4.0 leaves out these details.

### Headers, totals and quotes

The first line is taken for a header if it has words above numbers or dates and its fields do not recur below, if the query names one of its fields, or if
another file has the same header. So `SELECT *`, a bare `count(*)` and `table put` need `header` for a file that has
only text.

`All`, or `Total` in a later column, is taken for a total only if its row holds the sum of those above it, allowing for their rounding. So is a last row
that is the only `All` and could be their mean, as in the margins of pandas. Give `totals=keep` for such a file, and filter it.

A labelled row is data if its label is an ordinary value above it, or if it has its own id or time. A bare `Total` beside the
sum of several rows needs both. `Subtotal` is a label in any column.

Quoting follows RFC 4180. Many programs write TSV without quoting, so a statement fails if a quoted field seems to
swallow whole rows. Give `quote=` if fields are never quoted, and `quote=%22` if they are.

### Numbers and dates as people write them

Numbers such as `1,234.5`, `1.234,5` and `1'234.5`, and dates, are read in the one notation that fits the whole column.
If two fit, as for `1.200` or `1/2/2027`, the other columns decide. Failing that, `1.200` has a decimal point, unless
semicolons, tabs with dates such as `31.01.2027`, or whole numbers such as `950` beside it make that doubtful. If the delimiter is a comma, a decimal comma
needs `decimal=,`.

### Functions of text

LIKE, `substr`, `replace`, `strptime` and the other functions that read text get a field as the file has it, without the
white space around it. The column keeps its type everywhere else in the statement. A cast, `concat`, `lpad`, `rpad` and the hashes print the value instead.

A column in a local notation can only be parsed, since a search could mean either of its forms.

| For the field | `x` | `split_part(x, '.', 2)` | `left(x, 5)` | `concat(x, '!')` |
|---|---|---|---|---|
| `1.50` | 1.5 | `50` | `1.50` | `1.5!` |
| `31.01.2027` | 2027-01-31 | `01` | Asks for `types` | Asks for `types` |

The text passes through subqueries, joins and `UNION ALL`. A group's key, an aggregate, or a part of an array or of a struct that
was passed on whole has none. Nor have timestamps of which only some have a `T`: if that shows after the sample, the job fails. If such a value would print otherwise than the file has it, the statement fails and asks for `types`.
But `left` and `substr` can cut the date out of a standard timestamp, as in `left(max(ts), 10)`, if the column has no offsets, or if both it and the session are in UTC.

### Doubtful columns

Numbers and dates would sort wrongly as text, so a statement fails if it reads a column that:

- still has two meanings, or may hold lists such as `101,102`;
- is at least half numbers, dates or times, but has values such as `#REF!`, `12kg`, `$5` or `Jan-27`;
- is text, and has a marker such as `NA` that means NULL in another column.

A column of whole numbers and codes, such as the routes `31` and `12X`, can be a key of `GROUP BY`, `DISTINCT` or `=`, unless the statement also
sorts it or computes with it.

`types=NAME:VARCHAR` reads any column as it is written. A numeric type there does not say what `1.200` means, but
`decimal` does. Mixed columns and ambiguous dates need no option if the query only parses them, as with `strptime` or
`replace`. `TRY_CAST` is enough only if their numbers and dates are written like `1234.5` and `2027-01-31`.

A statement also fails, and asks for `types`, if it:

- casts words, or the strings of an array, among which are numbers or dates in a local notation;
- matches strings with whole numbers that are quoted in JSON or are too long for BIGINT, since different ids could
  then be equal;
- groups or matches by a CSV column that writes one number in two ways, as the versions `1.2` and `1.20` do. With `1.1` and `1.10`,
  it may not return or sort the column either. A minus, a `.00` or over 256 distinct fractions rule out versions. Otherwise a
  key after the sample must be padded with zeros as those in it are, or not at all if none of those is.

A date such as `6.1.7601` may be a code, so it is doubtful unless its year is from 1800 to 2199, it is a usual placeholder such as
`31.12.9999`, or you give `date_format`. `2027-01-31 08:00-10:00` may be a period, so it is an instant only if `types` says so.
A column without values is text only where the statement needs no other type.

### Late keys of JSON

- A key that first appears after the sample is not a column unless `types` names it, and it fails `SELECT *` and
  PIVOT. So does a late field for `event.*`. If a subquery takes a name from the enclosing query, the client first searches the
  subquery's files for a key of that name. It also searches for the values of a column or a part that the sample saw empty.
