//! The shell's input: a line editor on a terminal, and otherwise the unchanged lines of standard input.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rustix::termios::{OptionalActions, tcgetattr, tcsetattr};
use rustyline::error::ReadlineError;
use rustyline::history::FileHistory;
use rustyline::{CompletionType, Config, Editor};

use super::Session;
use super::keyboard::{MAX_LINE_BYTES, Segment};
use crate::interrupt::Interrupts;
use crate::terminal::note;

const HISTORY_FILE: &str = ".tidewater_history";
/// How long a pipe has to show, after Ctrl-C, that its last statement has run and so nothing was cancelled.
const END_OF_INPUT_TIMEOUT: Duration = Duration::from_secs(1);

pub enum Line {
    /// A line without its line feed.
    Text(String),
    Interrupted,
    End,
}

pub struct Input {
    editor: Editor<Session, FileHistory>,
    history: Option<PathBuf>,
    /// The lines of a dumb terminal.
    lines: Option<Segment>,
    interrupts: Interrupts,
}

impl Input {
    pub fn new(session: Session, interrupts: Interrupts) -> io::Result<Self> {
        let history =
            std::env::home_dir().filter(|_| session.keyboard.is_some()).map(|home| home.join(HISTORY_FILE));
        let mut editor = new_editor(session, FileHistory::new())?;
        history.iter().for_each(|path| _ = editor.load_history(path));
        Ok(Self { editor, history, lines: None, interrupts })
    }

    pub fn session(&mut self) -> &mut Session {
        self.editor.helper_mut().expect("it was set")
    }

    pub fn read(&mut self, prompt: &str) -> io::Result<Line> {
        let Some(keyboard) = self.session().keyboard.clone() else {
            return tokio::runtime::Handle::current().block_on(read_unedited(&self.interrupts));
        };
        // No prompt is drawn over another job's. This fails after a hangup, which the input's end then shows.
        _ = keyboard.tty.acquire();
        if self.session().is_signalled.swap(false, Ordering::SeqCst) {
            keyboard.interrupt();
        }
        match keyboard.take_segment() {
            Some(segment) if keyboard.tty.is_dumb => self.lines = Some(segment),
            Some(segment) => self.edit(segment)?,
            None => {}
        }
        let line = match &self.lines {
            Some(lines) => read_from_dumb_terminal(prompt, lines),
            None => self.editor.readline(prompt),
        };
        keyboard.tty.mark_pastes();
        match line {
            _ if keyboard.is_interrupted() => Ok(Line::Interrupted),
            Ok(line) => Ok(Line::Text(line)),
            Err(ReadlineError::Interrupted) => {
                keyboard.interrupt();
                Ok(Line::Interrupted)
            }
            Err(ReadlineError::Eof) => Ok(Line::End),
            Err(error) => Err(io::Error::other(error)),
        }
    }

    pub fn remember(&mut self, script: &str) {
        _ = self.editor.add_history_entry(script.trim());
        self.history.iter().for_each(|path| _ = self.editor.append_history(path));
    }

    /// The editor reads only a terminal on standard input, so each segment gets a pseudoterminal, which closes at its
    /// end. It gets a new editor too, since the old one has read ahead.
    fn edit(&mut self, segment: Segment) -> io::Result<()> {
        let terminal = nix::pty::openpty(None, None)?;
        let mut mode = tcgetattr(&terminal.slave)?;
        mode.make_raw();
        tcsetattr(&terminal.slave, OptionalActions::Now, &mode)?;
        nix::unistd::dup2_stdin(&terminal.slave)?;
        // Unlike the original, a clone is not inherited by the statements' processes.
        let mut keys = File::from(terminal.master.try_clone()?);
        std::thread::spawn(move || segment.iter().try_for_each(|bytes| keys.write_all(&bytes)));
        self.editor = new_editor(self.session().clone(), std::mem::take(self.editor.history_mut()))?;
        Ok(())
    }
}

fn new_editor(session: Session, history: FileHistory) -> io::Result<Editor<Session, FileHistory>> {
    let config = Config::builder().completion_type(CompletionType::List).build();
    let mut editor = Editor::with_history(config, history).map_err(io::Error::other)?;
    editor.set_helper(Some(session));
    Ok(editor)
}

async fn read_unedited(interrupts: &Interrupts) -> io::Result<Line> {
    let reading = tokio::task::spawn_blocking(|| {
        let mut line = String::new();
        Ok(match io::stdin().read_line(&mut line)? {
            0 => Line::End,
            _ => Line::Text(line.trim_end_matches('\n').into()),
        })
    });
    let interrupted = async {
        interrupts.wait_for(1).await;
        tokio::time::sleep(END_OF_INPUT_TIMEOUT).await;
    };
    tokio::select! {
        line = reading => line?,
        () = interrupted => Ok(Line::Interrupted),
    }
}

fn read_from_dumb_terminal(prompt: &str, lines: &Segment) -> rustyline::Result<String> {
    io::stdout().write_all(prompt.as_bytes())?;
    io::stdout().flush()?;
    let mut line = Vec::new();
    for part in lines {
        if part.len() == MAX_LINE_BYTES {
            note(
                "This terminal has cut a line at 4 KiB, so input is ignored until Ctrl-C. Use shorter lines, or `run -f`.",
            );
            lines.iter().for_each(drop);
            break;
        }
        line.extend(part);
        if line.pop_if(|byte| *byte == b'\n').is_some() {
            return Ok(apply_backspaces(str::from_utf8(&line).map_err(io::Error::other)?));
        }
    }
    writeln!(io::stdout())?;
    Err(ReadlineError::Eof)
}

/// The kernel applies only its own erase key, which is usually DEL.
fn apply_backspaces(typed: &str) -> String {
    let mut line = String::new();
    for key in typed.chars() {
        match key {
            '\x08' => _ = line.pop(),
            _ => line.push(key),
        }
    }
    line
}
