//! Finds this process's memory cgroup, under cgroup v1 or v2, and computes how much memory is still available.

use std::fs;
use std::path::{Path, PathBuf};

/// The file names of one version of cgroups.
pub(crate) struct CgroupVersion {
    mount: &'static str,
    pub oom_counter: &'static str,
    limits: &'static [&'static str],
    usage: &'static str,
    /// The fields of `memory.stat` that count page cache which the kernel can reclaim.
    cache: [&'static str; 2],
}

const V1: CgroupVersion = CgroupVersion {
    mount: "sys/fs/cgroup/memory",
    oom_counter: "memory.oom_control",
    limits: &["memory.limit_in_bytes"],
    usage: "memory.usage_in_bytes",
    cache: ["total_active_file", "total_inactive_file"],
};

const V2: CgroupVersion = CgroupVersion {
    mount: "sys/fs/cgroup",
    oom_counter: "memory.events.local",
    limits: &["memory.max", "memory.high"],
    usage: "memory.current",
    cache: ["active_file", "inactive_file"],
};

/// Returns the folder of this process's cgroup, followed by those of its ancestors. The first few may not exist,
/// because a container sees its own cgroup at the root of the mount. `root` is `/`, except in tests.
pub(crate) fn folders(root: &Path) -> Vec<(PathBuf, &'static CgroupVersion)> {
    let memberships = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let mut folders = Vec::new();
    for line in memberships.lines() {
        let (version, path) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", path] => (&V2, path),
            [_, controllers, path] if controllers.split(',').any(|name| name == "memory") => (&V1, path),
            _ => continue,
        };
        let ancestors = Path::new(path.trim_start_matches('/')).ancestors();
        folders.extend(ancestors.map(|path| (root.join(version.mount).join(path), version)));
    }
    folders
}

/// Returns the bytes that this process and its children could allocate now, without swapping or reaching a cgroup's
/// limit.
pub fn available_memory() -> Option<u64> {
    available_memory_under(Path::new("/"))
}

/// Returns the tightest limit of this process's cgroups, if they have one.
pub fn cgroup_memory_limit() -> Option<u64> {
    folders(Path::new("/")).iter().filter_map(|(folder, version)| limit(folder, version)).min()
}

fn limit(folder: &Path, version: &CgroupVersion) -> Option<u64> {
    version.limits.iter().filter_map(|name| number(&folder.join(name))).min()
}

fn number(file: &Path) -> Option<u64> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}

fn available_memory_under(root: &Path) -> Option<u64> {
    let on_host = field(&root.join("proc/meminfo"), "MemAvailable:").map(|kib| kib << 10);
    let in_cgroups = folders(root).into_iter().filter_map(|(folder, version)| {
        let limit = limit(&folder, version)?;
        let cache = version.cache.iter().filter_map(|name| field(&folder.join("memory.stat"), name)).sum();
        Some(limit.saturating_sub(number(&folder.join(version.usage)).unwrap_or(0).saturating_sub(cache)))
    });
    in_cgroups.chain(on_host).min()
}

/// Returns the number after `name`, in a file that has one name and one number on each line.
pub(crate) fn field(file: &Path, name: &str) -> Option<u64> {
    fs::read_to_string(file).ok()?.lines().find_map(|line| {
        let mut words = line.split_whitespace();
        words.next().filter(|word| *word == name).and(words.next())?.parse().ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[track_caller]
    fn check(membership: &str, files: &[(&str, &str)], expected: u64) {
        let root = tempfile::tempdir().unwrap();
        let write = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        };
        write("proc/meminfo", "MemTotal: 100 kB\nMemAvailable:   10 kB\n");
        write("proc/self/cgroup", membership);
        files.iter().for_each(|(path, text)| write(&format!("sys/fs/cgroup/{path}"), text));
        assert_eq!(available_memory_under(root.path()), Some(expected));
    }

    #[test]
    fn the_tightest_of_the_host_and_the_cgroups_decides() {
        check("0::/a\n", &[("a/memory.max", "max\n")], 10_240);
        check("0::/a/b\n", &[("a/b/memory.max", "9000\n"), ("a/memory.high", "7000\n")], 7000);
        check("4:memory:/on/the/host\n0::/\n", &[("memory/memory.limit_in_bytes", "5000\n")], 5000);
    }

    #[test]
    fn memory_in_use_is_not_available_but_page_cache_is() {
        let stat = "anon 1000\ninactive_file 500\nactive_file 2500\n";
        check(
            "0::/\n",
            &[("memory.max", "5000\n"), ("memory.current", "4000\n"), ("memory.stat", stat)],
            4000,
        );
    }
}
