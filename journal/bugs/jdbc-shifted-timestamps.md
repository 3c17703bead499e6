# JDBC's `getTimestamp` is hours off outside UTC

Bug 1283, found by an independent model tester of the clients.

**How it showed.** In a JVM in Chicago, `getTimestamp` gave 22:00 UTC for 10:00 UTC, with the drivers 18.3 and 19.0. With a JVM in UTC and a gateway in Tokyo, it was 18 hours late.

**Cause.** The driver's conversion to `java.sql.Timestamp`, which [its project knows of](https://github.com/apache/arrow-java/issues/732). The gateway's value is right: ADBC reads it, and so does the same driver as an `OffsetDateTime` or an `Instant`.

**Fix.** None is possible in the gateway, which does not know the JVM's zone, and whose correction would spoil the calls that are right. [The guide](../../docs/guide/flight-sql.md#times-in-jdbc) names the calls and the settings that work.

**Test.** `jdbc_gives_right_times_in_the_ways_that_the_guide_names` in `tools/reproductions/connectors.py`. It checks that advice.

**Cost.** None.
