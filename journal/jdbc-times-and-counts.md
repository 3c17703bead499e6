# Times and counts through Arrow's JDBC driver

**Problem.** The driver merges the halves of a repeated hour (bug 1503), shifts `getTimestamp` (1283), and returns -1 for an INSERT (869). Each has a case that runs the real driver.

## Times

The driver's source turns an instant into the local time of the column's zone. `getObject(…, OffsetDateTime.class)` then looks up that local time's offset, which is ambiguous for an hour a year.
`getTimestamp` is off by twice the difference between the offsets of the column and of the JVM.

| Option | `OffsetDateTime` | `getTimestamp` | Evidence |
|---|---|---|---|
| The gateway's zone, as in 0.3.1 | Wrong in a repeated hour | Right in a JVM in that zone | The cases, and the source |
| UTC, for a `user-agent` with `grpc-java` | Right | Right in a JVM in UTC | Built first |
| Text with an offset | Throws | Throws | [An earlier mock](bugs/jdbc-shifted-timestamps.md), and the source |
| A union, list or struct around the instant | Right, or throws | Wrong, or throws, in the same cases | The accessors of 19.0, listed with `javap` |
| A driver of our own over Arrow's | Right | Right | Not built: it does nothing for those who keep the plain driver |
| UTC, and refused unless the URL has `tidewater-allow-times=true` | Refused, then right | Refused, then right in a JVM in UTC | Built in 0f1546ff, and kept for times without a zone |

The getter runs in the client after the bytes have arrived, and no header names the JVM's zone. Only two accessors give an
`OffsetDateTime`: that of timestamps, and that of unions, which passes both getters on to it. Its `getTimestamp` has no
way to throw. So for a JVM in Chicago with the default URL, **every reply that serves the right getter also serves the
wrong one.** One must choose between a wrong answer and a refusal.

The first choice was to keep the advised call working, and leave 1283 open. That was wrong: the label UTC made 1283 wider, since a JVM
in the gateway's own zone had got a right `getTimestamp` until then. Now the default is a refusal that says what to do.

The fault is also wider than instants. With 0.3.1 and a JVM in Chicago, `getObject` gave 16:00 for a `TIMESTAMP_NTZ` of 10:00, and
04:00 for a `TIME` of 10:00, even as a `LocalTime` or a string. Dates were right in Chicago and Tokyo. So all timestamps and times
are refused, nested ones too, and dates are not.

**Cost.** Every Java program that reads times needs one parameter, even if it was right. One that adds it without meeting its condition
still gets shifted times.

**The third choice, in 0.4.0.** The refusal of instants was taken back. The advised call is required to work with the plain driver, and 0.3.1's manual promises it with the
default URL. By the argument above, no fix or refusal of `getTimestamp` can then exist for that driver, so **1283 stays open for instants.** No such requirement covers `TIME` and
`TIMESTAMP_NTZ`, which stay refused. To prefer the refusal, match `Timestamp(..)` in `has_times` (gateway/src/flight/jdbc.rs).

**The fourth choice, which stands.** A wrong answer under default settings is worse than a refusal that names one parameter. So instants are refused again, as in 0f1546ff, and the changelog has the step.

## Counts

| Option | Result |
|---|---|
| Describe a write as an update | A batch of three runs once |
| Add a parameter that the statement does not have | [Counts are right](bugs/jdbc-count-of-an-insert.md), but `executeQuery` throws after writing. By the source, an empty batch would also insert once |
| **Refuse, unless the URL has `tidewater-ignore-counts=true`** | Only a program that has asked for it sees -1 |

The first two trade a false count for false rows. `execute` and `executeUpdate` send the same calls, so both are refused.
