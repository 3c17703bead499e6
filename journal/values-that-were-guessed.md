# Values that were rounded or guessed

No speeds were measured. The rejected options were not built.

| Bug | Problem | Choice | Rejected |
|---|---|---|---|
| 1511 | An ordered window dropped its subquery's order | Every window passes it on, which may cost a sort | A special case for DISTINCT ON would miss LIMIT and `first` |
| 1522 | 1.4 equalled 1 in their common type | [Compare whole parts and fractions](comparing-wide-decimals.md) | Changing the common type departs from Spark for CASE and UNION, which still round |
| 1523 | `->>` printed a double | Keep the text if digits would change | Always keeping it changes `1.50`, where DuckDB loses nothing |
| 1558 | CSV's markers of NULL applied to JSON | Refuse, in the sample and after it | Reading text would sort numbers wrongly |
| 1510 | Only the first field was a label | Skip `Subtotal` anywhere, and refuse other labels beside their group's sum | Skipping `Total` anywhere drops a brand |
| 1555 | Total Fitness was a total | An ordinary label or its own key makes a row data | Trusting any id accepts a numbered total |
| 1512 | Sums, fields and casts of times counted as unable to fail, since their range is half a million years. But `infinity` lies outside it | Only casts to a coarser unit are total | Fixing only `+`: `year`, `timezone` and a date beside a timestamp failed too |
| 1524 | The parser took `index` and `key` for MySQL's indexes | In `CREATE`, such a word at the start of an item is a name | Another dialect would change much else |
| 1556 | A sample of `4.95` and `9.99` was taken as padded to two places | Assume the shortest form unless a sampled value is padded. A later `12.50` is then refused | Allowing both: two tasks could each see one spelling |
| 1557 | `12X` was taken for a number with a unit | Digits with capitals may be keys, if nothing sorts or converts them | Plain text would sort 100 before 20 |
