//! The shell's input: a line editor on a terminal, and otherwise the unchanged lines of standard input.

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::time::Duration;

use rustix::termios::{LocalModes, OptionalActions, Termios, tcgetattr, tcsetattr};
use rustyline::error::ReadlineError;
use rustyline::history::FileHistory;
use rustyline::{CompletionType, Config, Editor};

use super::Session;
use crate::interrupt::Interrupts;

const HISTORY_FILE: &str = ".tidewater_history";
/// How long a pipe has to show, after Ctrl-C, that its last statement has run and so nothing was cancelled.
const END_OF_INPUT_TIMEOUT: Duration = Duration::from_secs(1);
const BRACKETED_PASTE_ON: &str = "\x1b[?2004h";
const BRACKETED_PASTE_OFF: &str = "\x1b[?2004l";

pub enum Line {
    /// A line without its line feed.
    Text(String),
    Interrupted,
    End,
}

pub struct Input {
    editor: Editor<Session, FileHistory>,
    history: Option<PathBuf>,
    is_interactive: bool,
    interrupts: Interrupts,
}

impl Input {
    pub fn new(session: Session, is_interactive: bool, interrupts: Interrupts) -> io::Result<Self> {
        let history = std::env::home_dir().filter(|_| is_interactive).map(|home| home.join(HISTORY_FILE));
        let mut editor = new_editor(session, FileHistory::new())?;
        history.iter().for_each(|path| _ = editor.load_history(path));
        Ok(Self { editor, history, is_interactive, interrupts })
    }

    pub fn session(&mut self) -> &mut Session {
        self.editor.helper_mut().expect("it was set")
    }

    pub fn read(&mut self, prompt: &str) -> io::Result<Line> {
        if !self.is_interactive {
            return tokio::runtime::Handle::current().block_on(read_unedited(&self.interrupts));
        }
        match self.editor.readline(prompt) {
            Ok(line) => Ok(Line::Text(line)),
            Err(ReadlineError::Interrupted) => Ok(Line::Interrupted),
            Err(ReadlineError::Eof) => Ok(Line::End),
            Err(error) => Err(io::Error::other(error)),
        }
    }

    pub fn remember(&mut self, script: &str) {
        _ = self.editor.add_history_entry(script.trim());
        self.history.iter().for_each(|path| _ = self.editor.append_history(path));
    }

    /// Drops the input that the editor has read ahead. At Ctrl-C the terminal drops only what it still holds.
    pub fn discard_pending(&mut self) -> io::Result<()> {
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

/// While this exists, the terminal keeps what is typed or pasted for the editor. Otherwise it would cut each line at
/// 4,095 bytes, and a pasted tab would ask for a completion.
pub struct TypeAheadMode(Termios);

impl TypeAheadMode {
    pub fn enter() -> io::Result<Self> {
        let original = tcgetattr(io::stdin())?;
        let mut mode = original.clone();
        mode.local_modes.remove(LocalModes::ICANON | LocalModes::ECHO);
        tcsetattr(io::stdin(), OptionalActions::Now, &mode)?;
        send_to_terminal(BRACKETED_PASTE_ON);
        Ok(Self(original))
    }
}

impl Drop for TypeAheadMode {
    fn drop(&mut self) {
        send_to_terminal(BRACKETED_PASTE_OFF);
        _ = tcsetattr(io::stdin(), OptionalActions::Now, &self.0);
    }
}

fn send_to_terminal(sequence: &str) {
    let mut output = io::stdout();
    if output.is_terminal() && std::env::var_os("TERM").is_none_or(|name| name != "dumb") {
        _ = output.write_all(sequence.as_bytes()).and_then(|()| output.flush());
    }
}
