# `to_date` kept the date of a time that the clocks skip

Bug 394, found by comparing statements with Spark. 0.2.0 has it too.

**How it showed.** In Samoa, `to_date('2011-12-30', 'yyyy-MM-dd')` gave that day, which never began there, and Spark gives the next. So it is for `2024-03-30 23:30` in Nuuk, whose clocks skip the last hour of a day.
A pattern from a column gave Spark's answer.

**Cause.** Spark parses an instant, and takes its date. With a constant pattern, we took the date's fields.

**Fix.** In a zone with a name, one of Spark's patterns gives an instant first.

**Test.** `dates.slt`.

**Cost.** Such a call looks up the zone's offset for each row. If its pattern has an hour, it calls `parse_instant`, which a worker of 0.2.0 lacks.
