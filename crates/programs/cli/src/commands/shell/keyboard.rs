//! Reads the terminal for as long as the shell runs, and cuts its input into segments at each Ctrl-C.
//!
//! The kernel holds only 4 KiB of unread input, and does not see a Ctrl-C that waits behind more. So a thread takes
//! every byte as it arrives. It gets Ctrl-C as a byte too, since a signal would not say which input came before it.

use std::io::{self, IsTerminal, Read};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use nix::sys::signal::{SIGTTIN, SigSet};
use parking_lot::{Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{Pid, Signal, kill_process};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_blocking;

use super::tty::{SignalKey, Tty};

/// The kernel cuts a line that it edits itself to this length, which includes the line feed.
pub const MAX_LINE_BYTES: usize = 4096;
/// How long a terminated shell tries to restore the terminal. One that takes no output must not keep it alive.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(5);
/// F1 does nothing but end a search or a numeric argument, and the editor draws its line again after such an argument.
/// Unlike Ctrl-L, these keys keep the screen, and the editor ignores them inside a paste.
const REPAINT_KEYS: &[u8] = b"\x1bOP\x1b1\x1bOP";
/// Ctrl-Q and Ctrl-V, after which the editor takes any key for text.
const QUOTING_KEYS: [u8; 2] = [0x11, 0x16];

/// The input up to the next Ctrl-C, or to its end.
pub type Segment = Receiver<Vec<u8>>;

pub struct Keyboard {
    pub tty: Arc<Tty>,
    state: Arc<Mutex<State>>,
}

struct State {
    sender: Option<Sender<Vec<u8>>>,
    /// The segment after the latest Ctrl-C, until the shell takes it.
    next: Option<Segment>,
    statement: Option<Pid>,
}

impl State {
    fn send(&self, bytes: &[u8]) {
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
        let tty = Arc::new(Tty::of_standard_input()?);
        for fatal in [Signal::TERM, Signal::QUIT] {
            let mut received = signal(SignalKind::from_raw(fatal.as_raw()))?;
            let tty = tty.clone();
            tokio::spawn(async move {
                if received.recv().await.is_some() {
                    _ = tokio::time::timeout(RESTORE_TIMEOUT, spawn_blocking(move || tty.close())).await;
                    _ = signal_hook::low_level::emulate_default_handler(fatal.as_raw());
                }
            });
        }
        let (resumed, notifier) = UnixStream::pair()?;
        signal_hook::low_level::pipe::register(Signal::CONT.as_raw(), notifier)?;
        tty.acquire()?;
        let (sender, segment) = channel();
        let state =
            Arc::new(Mutex::new(State { sender: Some(sender), next: Some(segment), statement: None }));
        let keyboard = Self { tty: tty.clone(), state: state.clone() };
        std::thread::spawn(move || {
            _ = read_terminal(&tty, &state, &resumed);
            state.lock().sender = None;
        });
        Ok(keyboard)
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

    /// Starts the process that gets a signal at each Ctrl-C.
    pub fn start_statement(&self, command: &mut Command) -> io::Result<Child> {
        // Ctrl-Z waits for this lock. A child that stops before its `exec` keeps its parent from stopping.
        let mut state = self.state.lock();
        command.spawn().inspect(|child| state.statement = Some(Pid::from_child(child)))
    }

    pub fn end_statement(&self) {
        self.state.lock().statement = None;
    }
}

impl Drop for Keyboard {
    fn drop(&mut self) {
        self.tty.close();
    }
}

/// `resumed` gets a byte at each SIGCONT.
fn read_terminal(tty: &Tty, state: &Mutex<State>, mut resumed: &UnixStream) -> io::Result<()> {
    // A read in the background then fails, and does not stop the process group.
    SigSet::from(SIGTTIN).thread_block()?;
    let mut buffer = [0; MAX_LINE_BYTES];
    let mut last_key = None;
    // A terminal that has hung up no longer counts as one.
    while tty.device.is_terminal() {
        let mut ready = [PollFd::new(resumed, PollFlags::IN), PollFd::new(&tty.device, PollFlags::IN)];
        retry_on_intr(|| poll(&mut ready, None))?;
        if !ready[0].revents().is_empty() {
            resumed.read_exact(&mut [0])?;
            tty.acquire()?;
            if !tty.is_dumb && !last_key.is_some_and(|key| QUOTING_KEYS.contains(&key)) {
                state.lock().send(REPAINT_KEYS);
            }
            continue;
        }
        let length = match retry_on_intr(|| rustix::io::read(&tty.device, &mut buffer)) {
            Err(Errno::IO) => {
                tty.acquire()?;
                continue;
            }
            length => length?,
        };
        let mut state = state.lock();
        if length == 0 {
            // Ctrl-D ends only the segment, since a later Ctrl-C must still cancel its statements.
            state.sender = Some(channel().0);
        }
        for keys in buffer[..length].split_inclusive(|&byte| tty.signal_key(byte).is_some()) {
            let signal_key = keys.last().and_then(|&byte| tty.signal_key(byte));
            let keys = &keys[..keys.len() - usize::from(signal_key.is_some())];
            last_key = keys.last().copied().or(last_key);
            state.send(keys);
            match signal_key {
                Some(SignalKey::Interrupt) => state.interrupt(),
                Some(SignalKey::Suspend) => {
                    tty.suspend()?;
                    MutexGuard::unlocked(&mut state, || tty.acquire())?;
                }
                None => {}
            }
        }
    }
    Ok(())
}
