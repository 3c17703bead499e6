# JDBC's `getTimestamp` is hours off outside UTC

Bug 1283, found by an independent model tester of the clients.

**How it showed.** In a JVM in Chicago, `getTimestamp` gave 22:00 UTC for 10:00 UTC, with the drivers 18.3 and 19.0. With a JVM in UTC and a gateway in Tokyo, it was 18 hours late.

**Cause.** The driver's conversion to `java.sql.Timestamp`, which [its project knows of](https://github.com/apache/arrow-java/issues/732). The gateway's value is right: ADBC reads it, and so does the same driver as an `OffsetDateTime` or an `Instant`.

**Fix.** The gateway does not know the JVM's zone, and a correction would spoil the calls that are right. So it [refuses timestamps and times unless the URL asks for them](../jdbc-times-and-counts.md). [The guide](../../docs/guide/flight-sql.md#times-in-jdbc) names the calls and the settings that work.

**What failed.** A mock server sent 10:00 UTC in five forms to a JVM in Chicago, with both drivers. `getTimestamp` gave 22:00 for the zone UTC and for no zone, 16:00 of the next day
for Tokyo, and an exception for text with an offset. Only the JVM's own zone gave 10:00, and no header of either driver names that.

**Test.** `jdbc_gives_right_times_in_the_ways_that_the_guide_names` in `tools/reproductions/connectors.py`. It checks that advice. `jdbc_is_refused_times_that_its_driver_would_shift` checks the refusal, and replaces a case that expected a right `getTimestamp` with the default URL.

**Cost.** A parameter in the URL.
