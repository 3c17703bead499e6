//! A machine's disk: ext4 on a loop device, which can really fill up, hang and lose power.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use super::sandbox::Sandbox;

/// The image is sparse, and deleted blocks are discarded.
const SIZE: &str = "2G";
/// The journal is committed only on fsync, and a rename does not imply an fsync.
const OPTIONS: &str = "loop,discard,commit=600,noauto_da_alloc,noinit_itable";
const EXT4_IOC_SHUTDOWN: libc::Ioctl = 0x8004_587d_u32 as libc::Ioctl;
const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;

pub struct Disk<'a> {
    pub sandbox: &'a Sandbox,
    pub mount: &'a Path,
}

impl Disk<'_> {
    pub fn make(&self) -> io::Result<()> {
        let lazily = "lazy_itable_init=1,lazy_journal_init=1,nodiscard";
        self.run(&format!(
            "truncate -s {SIZE} \"$disk.image\"; mkfs.ext4 -qF -m0 -E {lazily} \"$disk.image\""
        ))?;
        self.mount()
    }

    fn mount(&self) -> io::Result<()> {
        self.run(&format!("mount -o {OPTIONS} \"$disk.image\" \"$disk\""))
    }

    /// Discards whatever was not fsynced. No process may be using the disk.
    pub(super) fn lose_power(&self) -> io::Result<()> {
        let root = File::open(self.sandbox.outside(self.mount))?;
        // SAFETY: the descriptor is open, and this request only reads the one `u32` that it is given.
        if unsafe { libc::ioctl(root.as_raw_fd(), EXT4_IOC_SHUTDOWN, &EXT4_GOING_FLAGS_NOLOGFLUSH) } != 0 {
            return Err(io::Error::last_os_error());
        }
        drop(root);
        // A process that another thread is starting may briefly hold a copy of that descriptor.
        self.run("for _ in $(seq 100); do umount \"$disk\" && exit; sleep 0.1; done; exit 1")?;
        self.mount()
    }

    /// Allocates all the free space. A later call allocates what has been freed since.
    pub fn fill(&self) -> io::Result<()> {
        // If even the file cannot be created, the disk is already full.
        let Ok(filler) = File::options().append(true).create(true).open(self.filler()) else { return Ok(()) };
        for step in [256 << 20, 8 << 20, 256 << 10, 4 << 10] {
            let grow = |end| rustix::fs::fallocate(&filler, rustix::fs::FallocateFlags::empty(), end, step);
            while grow(filler.metadata()?.len()).is_ok() {}
        }
        Ok(())
    }

    pub fn free_space(&self) -> io::Result<()> {
        fs::remove_file(self.filler())
    }

    /// Blocks every write until [`Disk::thaw`].
    pub fn freeze(&self) -> io::Result<()> {
        self.run("fsfreeze -f \"$disk\"")
    }

    pub fn thaw(&self) -> io::Result<()> {
        self.run("fsfreeze -u \"$disk\"")
    }

    fn filler(&self) -> PathBuf {
        self.sandbox.outside(&self.mount.join("filler"))
    }

    fn run(&self, script: &str) -> io::Result<()> {
        self.sandbox.run_in_router(&format!("disk='{}'; {script}", self.mount.display()))
    }
}
