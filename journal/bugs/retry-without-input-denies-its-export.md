# A retry whose input was gone denied its export

Bug 715, found by an independent model tester of the operator's tools.

**How it showed.** Without a cluster that knew its id, it exited with 2 although its rows were in the table.

**Cause.** A failure to plan was reported without regard to the output's record of the id.

**Fix.** If the output has the id and the request cannot be compared, the exit code is 4, and the message says that the output stays.

**Test.** `a_published_export_is_recognized_after_its_input_has_gone` in `tools/reproductions`.

**Cost.** Invalid SQL under an id that has written the output exits with 4 too.
