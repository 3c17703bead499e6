# A date was formatted as a midnight that the clocks skipped

Bug 391, found by comparing random patterns with Spark.

**How it showed.** In São Paulo, `date_format(DATE '2018-11-04', 'HH')` gave `00`, where Spark gives `01`.

**Cause.** Spark casts the date to an instant first.

**Fix.** So do we, if one of Spark's patterns has a time of day, and the zone has a name. Its other patterns print that instant's date, which is the next day where a whole one was skipped, as 2011-12-30 was in Samoa.
strftime's patterns print the date as it is, as DuckDB does.

**Test.** `dates.slt`.

**Cost.** In a zone with a name, formatting a date by one of Spark's patterns looks up the zone's offset for each row.
