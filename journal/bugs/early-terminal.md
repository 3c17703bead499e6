# Bugs in the terminal

| Found by | What happened | Cause | Test |
|---|---|---|---|
| Looking, in tmux | A stage was shown as "17%" and "waiting" at once | Its position and its message were set apart, and each asked for a redraw, of which the library allows only so many. A frame is now one string | `progress_is_bars_on_a_terminal_and_plain_lines_in_a_pipe` |
| The first test on a pseudo-terminal | After Ctrl-C, the top line of the progress stayed on the screen | The library leaves the cursor at the right edge, so the echo of `^C` moved it down a line, and the erasing began one too low. The cursor now rests below the frame | The same |
| A review | A timestamp in the year 290000 was printed as `ERROR: Cast error...`, and so were far dates and a time of 24:00. Hot keys had no text for them | Arrow's formatter covers less than its types hold, and writes its errors as values. Far dates are now formatted through the calendar's 400-year cycle, and any other failure is an error | `values_beyond_the_usual_calendar_are_printed_in_every_format_and_as_hot_keys` |
| Looking, in tmux | Wide tables were broken in two by the terminal | Nothing knew the terminal's width | `tables_reports_and_help_fit_the_terminal` |
