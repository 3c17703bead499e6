# Times and counts through Arrow's JDBC driver

**Problem.** The driver merges the halves of a repeated hour (bug 1503), shifts `getTimestamp` (1283), and returns -1 for an INSERT (869). Each has a case that runs the real driver.

## Times

The driver's source turns an instant into the local time of the column's zone. `getObject(…, OffsetDateTime.class)` then looks up that local time's offset, which is ambiguous for an hour a year.
`getTimestamp` is off by twice the difference between the offsets of the column and of the JVM.

| Option | `OffsetDateTime` | `getTimestamp` | Evidence |
|---|---|---|---|
| The gateway's zone, as in 0.3.1 | Wrong in a repeated hour | Right in a JVM in that zone | The cases, and the source |
| **UTC, for a `user-agent` with `grpc-java`** | Right | Right in a JVM in UTC | Built |
| Text with an offset | Throws | Throws | [An earlier mock](bugs/jdbc-shifted-timestamps.md), and the source |
| Refuse times unless the URL opts in | Refused | Refused, and wrong after opting in | Not built |

The getter runs in the client after the bytes have arrived, and no header names the JVM's zone. So the gateway cannot refuse the wrong getter without refusing the right one, which the manual of 0.3.1 advises and
which must keep working. **Bug 1283 therefore stays for the plain driver.**

**Cost.** A JVM in the same zone as a gateway outside UTC got a right `getTimestamp`, although the manual said otherwise. It now gets a shifted one. The changelog says so.

## Counts

| Option | Result |
|---|---|
| Describe a write as an update | A batch of three runs once |
| Add a parameter that the statement does not have | [Counts are right](bugs/jdbc-count-of-an-insert.md), but `executeQuery` throws after writing. By the source, an empty batch would also insert once |
| **Refuse, unless the URL has `tidewater-ignore-counts=true`** | Only a program that has asked for it sees -1 |

The first two trade a false count for false rows. `execute` and `executeUpdate` send the same calls, so both are refused.
