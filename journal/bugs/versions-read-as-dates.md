# Versions and shelf codes became dates

Bug 766, found by an independent model tester of file formats.

**How it showed.** `6.1.7601` was read as a day of the year 7601.

**Cause.** Any four digits were a year.

**Fix.** A date that must be rewritten needs a year from 1800 to 2199, or must be a usual placeholder. Otherwise its column is doubtful.

**Test.** `versions_and_shelf_codes_are_not_dates` in `tools/reproductions/files.py`.

**Cost.** Older dates in a local notation need `date_format`. A version such as `7.1.1904` is still a date.
