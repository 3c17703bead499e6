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
