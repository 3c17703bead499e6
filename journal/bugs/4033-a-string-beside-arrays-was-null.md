# JSON's `"NA"` became NULL beside arrays or objects

Bug 4033, found by an independent model tester of clients and connectors. 0.4.0 has it.

**How it showed.** `{"region": "NA"}` beside `{"region": ["US", "EU"]}` was read as NULL, with exit code 0, while `"EU"` in its place was kept. So were `"None"`, `""` and the like, also inside arrays and after the sample.

**Cause.** [The fix of 963](prices-and-gaps-refused.md) took a marker in the place of an array or an object for NULL. Markers among numbers and dates later stopped being NULL in JSON, and this place was missed.

**Fix.** JSON has one rule: only the option `null` makes a string NULL. In the sample, any other string leaves the column JSON text, as `"EU"` always did. After it, or against a stated type, it fails the job. Both errors name the option.
An independent model tester of this fix found that the late strings `"null"` and `"[2]"` were still parsed as JSON (4164), so the scan now looks at a value's quotes.
The Spark dialect keeps Spark's rule.

**Cost.** A file that has `""` for a missing array needs `null=` before a query computes with that column. One with two different markers needs `types=NAME:VARCHAR` and `from_json`.

**Test.** `a_string_beside_arrays_or_objects_is_not_null` and `a_late_string_beside_arrays_is_refused` in `tools/reproductions/mixed_shapes.py`.
