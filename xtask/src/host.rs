//! Finds the tests that this host cannot run. Each of them fails if it is run without its feature.

use crate::{TaskResult, succeeds};

struct HostFeature {
    name: &'static str,
    /// A shell script that succeeds where the feature is available.
    probe: &'static str,
    tests: &'static [&'static str],
}

const FEATURES: [HostFeature; 3] = [
    HostFeature {
        name: "a memory cgroup",
        probe: r#"
            own=$(sed -n 's|.*:memory:|/memory|p' /proc/self/cgroup)
            cgroup=/sys/fs/cgroup${own:-$(sed -n 's/^0:://p' /proc/self/cgroup)}/tidewater-probe-$$
            mkdir "$cgroup"; trap 'rmdir "$cgroup"' EXIT
            test -w "$cgroup/memory.max" || test -w "$cgroup/memory.limit_in_bytes""#,
        tests: &["a_task_whose_worker_is_twice_killed_for_lack_of_memory", "in_a_cgroup_of_the_cap"],
    },
    HostFeature {
        name: "a mount namespace",
        probe: "unshare -rm true",
        tests: &["workers_without_the_input_mount_or_with_a_stale_view_of_it"],
    },
    HostFeature {
        name: "network namespaces and loop devices",
        probe: r#"
            folder=$(mktemp -d); trap 'rm -r "$folder"' EXIT; cd "$folder"
            truncate -s 8M image; mkfs.ext4 -qF image; mkdir disk
            unshare -n -m sh -ec 'echo 1 > /proc/sys/net/ipv4/ip_forward; ip link add type veth
                nsenter -t $$ -m -n true; mount -o loop image disk; umount disk'"#,
        tests: &[
            "injected_bugs::a_skipped_fsync_is_caught",
            "faults::every_machine_loses_power",
            "faults::the_network_is_partitioned",
            "faults::disks_fill_up",
            "faults::every_disk_fills_up",
            "faults::disks_hang",
            "faults::links_and_disks_slow_down",
            "faults::reduce_side_merges_run_beside_hostile_queries",
            "faults::other_aggregates_and_exports_by_the_workers",
        ],
    },
];

/// Returns a part of each such test's name, with the feature that it lacks.
pub fn tests_to_skip() -> Vec<(&'static str, &'static str)> {
    missing().flat_map(|feature| feature.tests.iter().map(|&test| (test, feature.name))).collect()
}

/// Returns the name of a feature that this host lacks, if there is one.
pub fn missing_feature() -> Option<&'static str> {
    missing().next().map(|feature| feature.name)
}

/// Only the history checker needs one.
pub fn allows_process_namespace() -> bool {
    succeeds("unshare", &["--pid", "--fork", "--mount-proc", "true"])
}

pub fn require_every_feature() -> TaskResult {
    match missing_feature().or_else(|| (!allows_process_namespace()).then_some("a process namespace")) {
        Some(feature) => Err(format!("Tests would be skipped: this host does not allow {feature}")),
        None => Ok(()),
    }
}

fn missing() -> impl Iterator<Item = &'static HostFeature> {
    FEATURES.iter().filter(|feature| !succeeds("sh", &["-ec", feature.probe]))
}
