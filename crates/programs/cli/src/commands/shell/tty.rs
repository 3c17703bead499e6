//! The user's terminal, which the shell shares with other jobs. It has the shell's mode only while the shell is in the
//! foreground.
//!
//! The shell never uses it from the background. The kernel would then stop the whole process group, which includes the
//! statement that runs, and a stopped process cannot handle SIGTERM.

use std::io::{self, IsTerminal, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use nix::sys::signal::{SigSet, Signal, killpg, raise};
use parking_lot::Mutex;
use rustix::process::getpgrp;
use rustix::termios::{
    InputModes, LocalModes, OptionalActions, SpecialCodeIndex, Termios, tcgetattr, tcgetpgrp, tcsetattr,
};

/// The terminals on which the line editor does not work.
const DUMB_TERMINALS: [&str; 3] = ["dumb", "cons25", "emacs"];
/// `fg` sends no signal to a job that is running.
const FOREGROUND_POLL_INTERVAL: Duration = Duration::from_millis(50);
const DISABLED_KEY: u8 = 0;
const BRACKETED_PASTE_ON: &str = "\x1b[?2004h";
const BRACKETED_PASTE_OFF: &str = "\x1b[?2004l";

/// A key that would send a signal, and in the shell's mode arrives as a byte.
pub enum SignalKey {
    Interrupt,
    Suspend,
}

pub struct Tty {
    /// Whether the kernel echoes and edits the lines.
    pub is_dumb: bool,
    /// The original standard input, which the editor replaces.
    pub device: OwnedFd,
    original_mode: Termios,
    /// `None` once the shell has given the terminal back for good.
    mode: Mutex<Option<Termios>>,
}

impl Tty {
    pub fn of_standard_input() -> io::Result<Self> {
        let name = std::env::var("TERM").unwrap_or_default().to_lowercase();
        let is_dumb = DUMB_TERMINALS.contains(&name.as_str());
        let device = io::stdin().as_fd().try_clone_to_owned()?;
        wait_for_foreground(&device);
        let original_mode = tcgetattr(&device)?;
        let mut mode = original_mode.clone();
        let ctrl_c = std::mem::replace(&mut mode.special_codes[SpecialCodeIndex::VINTR], DISABLED_KEY);
        if is_dumb {
            mode.local_modes.insert(LocalModes::ICANON);
            mode.special_codes[SpecialCodeIndex::VEOL] = ctrl_c;
        } else {
            mode.local_modes.remove(LocalModes::ICANON | LocalModes::ECHO | LocalModes::IEXTEN);
            mode.input_modes.remove(InputModes::ICRNL | InputModes::IXON);
            mode.special_codes[SpecialCodeIndex::VMIN] = 1;
            mode.special_codes[SpecialCodeIndex::VQUIT] = DISABLED_KEY;
            mode.special_codes[SpecialCodeIndex::VSUSP] = DISABLED_KEY;
        }
        Ok(Self { is_dumb, device, original_mode, mode: Mutex::new(Some(mode)) })
    }

    pub fn signal_key(&self, byte: u8) -> Option<SignalKey> {
        let is = |key| byte != DISABLED_KEY && byte == self.original_mode.special_codes[key];
        if is(SpecialCodeIndex::VINTR) || is(SpecialCodeIndex::VQUIT) {
            return Some(SignalKey::Interrupt);
        }
        is(SpecialCodeIndex::VSUSP).then_some(SignalKey::Suspend)
    }

    /// Waits until the shell is in the foreground, and sets its mode.
    pub fn acquire(&self) -> io::Result<()> {
        wait_for_foreground(&self.device);
        if let Some(mode) = &*self.mode.lock()
            && !is_in_background(&self.device)
        {
            tcsetattr(&self.device, OptionalActions::Now, mode)?;
            self.mark_pastes();
        }
        Ok(())
    }

    /// The editor turns this off after each line. A tab that is pasted ahead would then ask for a completion.
    pub fn mark_pastes(&self) {
        self.send(BRACKETED_PASTE_ON);
    }

    /// Stops the shell and its statement until they are resumed. Not every parent restores the terminal's mode itself.
    pub fn suspend(&self) -> io::Result<()> {
        let _mode = self.mode.lock();
        self.restore();
        // Another thread may take the group's signal later, so this one gets its own. Resuming discards the other.
        let stop = SigSet::from(Signal::SIGTSTP);
        stop.thread_block()?;
        raise(Signal::SIGTSTP)?;
        killpg(nix::unistd::getpgrp(), Signal::SIGTSTP)?;
        Ok(stop.thread_unblock()?)
    }

    pub fn close(&self) {
        *self.mode.lock() = None;
        self.restore();
    }

    fn restore(&self) {
        if !is_in_background(&self.device) {
            _ = tcsetattr(&self.device, OptionalActions::Now, &self.original_mode);
            self.send(BRACKETED_PASTE_OFF);
        }
    }

    fn send(&self, sequence: &str) {
        let mut output = io::stdout();
        if output.is_terminal() && !self.is_dumb {
            _ = output.write_all(sequence.as_bytes()).and_then(|()| output.flush());
        }
    }
}

fn is_in_background(device: &OwnedFd) -> bool {
    tcgetpgrp(device).is_ok_and(|foreground| foreground != getpgrp())
}

fn wait_for_foreground(device: &OwnedFd) {
    while is_in_background(device) {
        std::thread::sleep(FOREGROUND_POLL_INTERVAL);
    }
}
