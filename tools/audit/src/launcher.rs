//! The command with which every test in Rust starts a worker, unless it leaves that to `tidewater cluster up`.

use std::ffi::OsStr;
use std::path::Path;
use std::process::Command;

/// Returns `tidewater node` with the flags that every worker needs. The caller adds any others.
///
/// The last word of `program` is the binary. Any before it run the binary, for example in a cgroup or a namespace.
pub fn node(program: &[impl AsRef<OsStr>], data: impl AsRef<Path>, listen: &str, memory: &str) -> Command {
    let mut command = Command::new(&program[0]);
    command.args(&program[1..]).args(["node", "--listen", listen, "--memory", memory]);
    command.arg("--data").arg(data.as_ref());
    command
}
