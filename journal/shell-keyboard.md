# Who reads the shell's terminal

Input waited in two places while a statement ran: the kernel's queue and the editor's buffer. The terminal also changed its mode twice for each statement.
That gave four bugs that ran SQL which the user had not meant: [851](bugs/shell-type-ahead.md), [985](bugs/shell-ctrl-c-behind-paste.md), [986](bugs/shell-dumb-terminal.md) and [1020](bugs/shell-cut-line.md).
Only the chosen option was built.

| Option | Verdict |
|---|---|
| Leave input with the kernel | It holds 4 KiB, and does not see a Ctrl-C behind more |
| Drop what is typed during a statement | The cut can fall inside a statement, whose rest then runs |
| Read during a statement, and replay the text | rustyline takes no injected keys, so this needs a second editor for Backspace, arrows and pastes |
| Read all the time, and feed the editor through a pseudoterminal | Chosen. The terminal has one mode and one reader |

Ctrl-C arrives as a byte, and not as a signal, since a signal does not say which bytes came before it. It ends a *segment* of the input. Each segment has its own
pseudoterminal and editor, so dropping it needs no flush, and works in the middle of a paste. The shell sends the signal to the statement's process itself.

Ctrl-Z and `Ctrl-\` arrive as bytes too, so that the shell can [give the terminal back](bugs/shell-suspended-in-its-own-mode.md) before it stops. It
[never uses the terminal from the background](bugs/shell-stopped-in-the-background.md).

A dumb terminal stays in canonical mode, so that the kernel echoes and edits. Ctrl-C is made an end of line there, and so arrives in order too.

The cost is that the shell consumes what is typed after `exit`.

## The exact rules

The manual of 0.4.0 leaves out these details.

Ctrl-C cancels the running statement, and drops those that wait. After Ctrl-Z and `bg`, a statement goes on, and lines that were typed ahead wait for
`fg`.
