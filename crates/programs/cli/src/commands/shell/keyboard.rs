//! Reads the terminal for as long as the shell runs, and cuts its input into segments at each Ctrl-C.
//!
//! The kernel holds only 4 KiB of unread input, and does not see a Ctrl-C that waits behind more. So a thread takes
//! every byte as it arrives. It gets Ctrl-C as a byte too, since a signal would not say which input came before it.

use std::io::{self, IsTerminal, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::process::Child;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, getpgrp, kill_process};
use rustix::termios::{
    InputModes, LocalModes, OptionalActions, SpecialCodeIndex, Termios, tcgetattr, tcgetpgrp, tcsetattr,
};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::{JoinHandle, spawn_blocking};

/// The kernel cuts a line that it edits itself to this length, which includes the line feed.
pub const MAX_LINE_BYTES: usize = 4096;
/// The terminals on which the line editor does not work.
const DUMB_TERMINALS: [&str; 3] = ["dumb", "cons25", "emacs"];
/// Ctrl-L, at which the editor clears the screen and draws its line again.
const REPAINT_KEY: u8 = 0x0c;
/// No signal tells a running shell that `fg` has given it the terminal.
const FOREGROUND_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a terminated shell tries to restore the terminal.
const TIME_TO_TERMINATE: Duration = Duration::from_millis(500);
const DISABLED_KEY: u8 = 0;
const BRACKETED_PASTE_ON: &str = "\x1b[?2004h";
const BRACKETED_PASTE_OFF: &str = "\x1b[?2004l";

/// The input up to the next Ctrl-C, or to its end.
pub type Segment = Receiver<Vec<u8>>;

pub struct Keyboard {
    /// Whether the kernel echoes and edits the lines.
    pub is_dumb: bool,
    /// The original standard input, which the editor replaces.
    terminal: Arc<OwnedFd>,
    original_mode: Termios,
    state: Arc<Mutex<State>>,
    resuming: JoinHandle<()>,
}

struct State {
    sender: Option<Sender<Vec<u8>>>,
    /// The segment after the latest Ctrl-C, until the shell takes it.
    next: Option<Segment>,
    statement: Option<Pid>,
    has_open_line: bool,
}

impl State {
    /// Enter must not run a line that the screen no longer shows.
    fn show_open_line(&mut self) {
        if self.has_open_line && self.statement.is_none() {
            self.send(&[REPAINT_KEY]);
        }
    }

    fn send(&mut self, bytes: &[u8]) {
        self.has_open_line = !matches!(bytes.last(), None | Some(b'\r' | b'\n'));
        self.sender.iter().for_each(|sender| _ = sender.send(bytes.to_vec()));
    }

    fn interrupt(&mut self) {
        let (sender, segment) = channel();
        self.next = Some(segment);
        self.sender = self.sender.take().and(Some(sender));
        self.statement.iter().for_each(|&process| _ = kill_process(process, Signal::INT));
    }
}

impl Keyboard {
    pub fn open() -> io::Result<Self> {
        let name = std::env::var("TERM").unwrap_or_default().to_lowercase();
        let is_dumb = DUMB_TERMINALS.contains(&name.as_str());
        let terminal = Arc::new(io::stdin().as_fd().try_clone_to_owned()?);
        let original_mode = tcgetattr(&terminal)?;
        let mut mode = original_mode.clone();
        let ctrl_c = std::mem::replace(&mut mode.special_codes[SpecialCodeIndex::VINTR], DISABLED_KEY);
        if is_dumb {
            mode.local_modes.insert(LocalModes::ICANON);
            mode.special_codes[SpecialCodeIndex::VEOL] = ctrl_c;
        } else {
            mode.local_modes.remove(LocalModes::ICANON | LocalModes::ECHO | LocalModes::IEXTEN);
            mode.input_modes.remove(InputModes::ICRNL | InputModes::IXON);
            mode.special_codes[SpecialCodeIndex::VMIN] = 1;
        }
        let mut resumed = signal(SignalKind::from_raw(Signal::CONT.as_raw()))?;
        for fatal in [Signal::TERM, Signal::QUIT] {
            let mut received = signal(SignalKind::from_raw(fatal.as_raw()))?;
            let (device, original_mode) = (terminal.clone(), original_mode.clone());
            tokio::spawn(async move {
                if received.recv().await.is_some() {
                    if !is_in_background(&device) {
                        // A terminal that takes no output must not keep the shell alive.
                        let restoring = spawn_blocking(move || restore(&device, is_dumb, &original_mode));
                        _ = tokio::time::timeout(TIME_TO_TERMINATE, restoring).await;
                    }
                    _ = signal_hook::low_level::emulate_default_handler(fatal.as_raw());
                }
            });
        }
        tcsetattr(&terminal, OptionalActions::Now, &mode)?;
        let (sender, segment) = channel();
        let state = Arc::new(Mutex::new(State {
            sender: Some(sender),
            next: Some(segment),
            statement: None,
            has_open_line: false,
        }));
        let shared = state.clone();
        let device = terminal.clone();
        // After Ctrl-Z, the user's own shell leaves the terminal in its usual mode.
        let resuming = tokio::spawn(async move {
            while resumed.recv().await.is_some() {
                while is_in_background(&device) {
                    tokio::time::sleep(FOREGROUND_POLL_INTERVAL).await;
                }
                _ = tcsetattr(&device, OptionalActions::Now, &mode);
                if !is_dumb {
                    shared.lock().show_open_line();
                }
                send_to_terminal(is_dumb, BRACKETED_PASTE_ON);
            }
        });
        let shared = state.clone();
        let device = terminal.clone();
        std::thread::spawn(move || read_terminal(&device, &shared, ctrl_c));
        Ok(Self { is_dumb, terminal, original_mode, state, resuming })
    }

    /// Has the effect of Ctrl-C.
    pub fn interrupt(&self) {
        self.state.lock().interrupt();
    }

    /// Whether Ctrl-C has ended the segment that was taken last. Nothing more of that segment may run.
    pub fn is_interrupted(&self) -> bool {
        self.state.lock().next.is_some()
    }

    /// Returns the first segment, and then a new one after each interruption.
    pub fn take_segment(&self) -> Option<Segment> {
        self.state.lock().next.take()
    }

    /// Chooses the process that gets a signal at each Ctrl-C.
    pub fn set_statement(&self, child: Option<&Child>) {
        self.state.lock().statement = child.map(Pid::from_child);
    }

    /// The editor turns this off after each line. A tab that is pasted ahead would then ask for a completion.
    pub fn mark_pastes(&self) {
        send_to_terminal(self.is_dumb, BRACKETED_PASTE_ON);
    }
}

impl Drop for Keyboard {
    fn drop(&mut self) {
        self.resuming.abort();
        restore(&self.terminal, self.is_dumb, &self.original_mode);
    }
}

fn restore(terminal: &OwnedFd, is_dumb: bool, original_mode: &Termios) {
    _ = tcsetattr(terminal, OptionalActions::Now, original_mode);
    send_to_terminal(is_dumb, BRACKETED_PASTE_OFF);
}

fn is_in_background(terminal: &OwnedFd) -> bool {
    tcgetpgrp(terminal).is_ok_and(|foreground| foreground != getpgrp())
}

fn read_terminal(terminal: &OwnedFd, state: &Mutex<State>, ctrl_c: u8) {
    let mut buffer = [0; MAX_LINE_BYTES];
    // A terminal that has hung up no longer counts as one.
    // It waits in `poll`, since a read would stop a shell in the background, and its statement too.
    while terminal.is_terminal()
        && retry_on_intr(|| poll(&mut [PollFd::new(terminal, PollFlags::IN)], None)).is_ok()
    {
        if is_in_background(terminal) {
            std::thread::sleep(FOREGROUND_POLL_INTERVAL);
            continue;
        }
        let Ok(length) = retry_on_intr(|| rustix::io::read(terminal, &mut buffer)) else { break };
        let mut state = state.lock();
        if length == 0 {
            // Ctrl-D ends only the segment, since a later Ctrl-C must still cancel its statements.
            state.sender = Some(channel().0);
        }
        for (position, bytes) in buffer[..length].split(|&byte| byte == ctrl_c).enumerate() {
            if position > 0 {
                state.interrupt();
            }
            state.send(bytes);
        }
    }
    state.lock().sender = None;
}

fn send_to_terminal(is_dumb: bool, sequence: &str) {
    let mut output = io::stdout();
    if output.is_terminal() && !is_dumb {
        _ = output.write_all(sequence.as_bytes()).and_then(|()| output.flush());
    }
}
