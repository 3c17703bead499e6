//! A memory cgroup, in which the page cache and socket buffers count against the cap too.

use std::fs;
use std::io;
use std::path::PathBuf;

pub struct Cgroup(PathBuf);

impl Cgroup {
    /// Creates the cgroup inside this process's own, whose limits therefore still apply.
    pub fn new(name: &str, cap_bytes: u64) -> io::Result<Self> {
        let own = fs::read_to_string("/proc/self/cgroup")?;
        let path_after = |mark| own.lines().find_map(|line| Some(line.split_once(mark)?.1));
        let (parent, limit) = match (path_after(":memory:"), path_after("0::")) {
            (Some(path), _) => (format!("/sys/fs/cgroup/memory{path}"), "memory.limit_in_bytes"),
            (None, Some(path)) => (format!("/sys/fs/cgroup{path}"), "memory.max"),
            (None, None) => return Err(io::Error::other("there is no memory controller")),
        };
        let folder = PathBuf::from(parent).join(name);
        fs::create_dir(&folder)?;
        let group = Self(folder);
        fs::write(group.0.join(limit), cap_bytes.to_string())?;
        Ok(group)
    }

    /// Returns how many of its processes the kernel has killed for lack of memory.
    pub fn oom_kills(&self) -> io::Result<u64> {
        let read = |name| fs::read_to_string(self.0.join(name));
        let counts = read("memory.events").or_else(|_| read("memory.oom_control"))?;
        let count = counts.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok());
        count.ok_or_else(|| io::Error::other("this cgroup does not count its out-of-memory kills"))
    }

    /// Returns a prefix for a command that puts the process in the cgroup before it allocates anything.
    pub fn enter(&self) -> Vec<String> {
        let script = format!("echo $$ > '{}/cgroup.procs' && exec \"$@\"", self.0.display());
        vec!["sh".into(), "-c".into(), script, "sh".into()]
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        let _ = fs::remove_dir(&self.0);
    }
}
