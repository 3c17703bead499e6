# Bugs in the terminal

| Found by | What happened | Cause | Test |
|---|---|---|---|
| Looking, in tmux | A stage was shown as "17%" and "waiting" at once | Its position and its message were set apart, and each asked for a redraw, of which the library allows only so many. A frame is now one string | `progress_is_bars_on_a_terminal_and_plain_lines_in_a_pipe` |
| The first test on a pseudo-terminal | After Ctrl-C, the top line of the progress stayed on the screen | The library leaves the cursor at the right edge, so the echo of `^C` moved it down a line, and the erasing began one too low. The cursor now rests below the frame | The same |
| Looking, in tmux | Wide tables were broken in two by the terminal | Nothing knew the terminal's width | `tables_reports_and_help_fit_the_terminal` |
