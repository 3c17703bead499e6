# A percentile in the client was cut to six digits

Bug 59 of the audit of `bdc434ae`.

**How it showed.** `percentile(x, 0.95) OVER ()` differed from the workers' value in its seventh digit, and a median of timestamps or durations gave a
number.

**Cause.** The client cast any type to a double and used DataFusion's function, which truncates the weight to millionths.

**Fix.** The client checks the type and the fraction with the workers' code, and interpolates by their formula in an accumulator of its own.

**Test.** `windows` in `crates/programs/cli/tests/slt`.

**Cost.** A median of values that are not numbers is refused in the client too. The accumulator takes about 32 bytes for each distinct value.
