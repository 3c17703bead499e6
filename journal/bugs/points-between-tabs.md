# `478.400` in a German spreadsheet's text was 478.4

Bug 1242, found by following up a lead of an independent model tester.

**How it showed.** A file with tabs and dates like `31.01.2027` had a column in which every number was from 1.000 to 999.999. Its sum was a thousand times too small.

**Cause.** Only semicolons, or other numbers, raised a doubt about the point. Excel's Unicode text has tabs in every locale.

**Fix.** Between tabs, dates with points raise that doubt too.

**Test.** `points_beside_dotted_dates_between_tabs_are_doubtful` in `tools/reproductions/sampled_types.py`.

**Cost.** A Swiss file whose fractions all have three places needs `decimal=.`.
