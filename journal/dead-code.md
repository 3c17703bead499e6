# Is the growth dead code?

**The problem.** The product grew from about 60,000 to 88,000 lines after version 0.1.0. We guessed that a good part of that was
dead or written twice, and looked for it in four ways.

| Search | What it found |
|---|---|
| Mark every public function, field and variant `#[deprecated]`, and read the compiler's warnings as a list of uses | Two functions and one field had no user. About ten small functions serve only tests |
| Compare each crate's dependencies with its source | Two were unused, and three more became so |
| Compare all functions by their sequences of tokens, and all files by runs of six lines | A few helpers of 3 to 20 lines. Nearly all other matches were lists of fields or constants, or signatures |
| Read the command line, the client, the gateway, storage, export, recovery and most of the data source | The cluster's id was defined twice. No layer could be removed |

**The guess was wrong.** Removing all of that saved 78 lines of the product. The same work added 217, for private fields with accessors,
longer names and one binding in each `let`. In the crates that were read, the size comes from features, so a much smaller product would
have to do less. The SQL front end, the expressions and the aggregation were searched by the tools, but not read.

## The quick tier of tests

With two threads, its test programs took 253 s in an optimised build on a busy machine. One search for panics took 54 s alone, and two tests
only waited out a timeout of 15 s. Moving three suites and eight tests to the full tier left 130 s on two busy cores. Four more tests were
moved after that, which had taken about 25 s of processor time. No test was shortened. These figures are not from the profile of a plain
`cargo test`, which optimises less.
