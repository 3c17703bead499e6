//! Restarts while only a bare majority is up, with an intact disk and with an old one.

use std::fs;

use crate::common::Machines;
use std::path::Path;
use std::process::Command;

fn check_restarts_in_a_bare_majority(labels: &[&str]) {
    let mut machines = Machines::start(labels);
    let alive = labels.len() / 2 + 1;
    (0..labels.len()).for_each(|worker| machines.await_ready(worker));
    machines.put("first", 10);
    (alive..labels.len()).for_each(|worker| machines.kill(worker));
    for worker in 0..alive {
        if worker == 0 {
            machines.stop(worker);
        }
        machines.restart(worker);
        machines.put("t", 20 + worker as u64);
        machines.check_rows("t", 20 + worker as u64);
    }
    (0..alive).for_each(|worker| machines.kill(worker));
    (0..alive).for_each(|worker| machines.restart(worker));
    machines.check_rows("first", 10);
}

#[test]
fn two_of_three_survive_restarts_of_their_processes() {
    check_restarts_in_a_bare_majority(&["a", "b", "c"]);
}

#[test]
fn three_of_five_survive_restarts_of_their_processes() {
    check_restarts_in_a_bare_majority(&["a", "b", "c", "d", "e"]);
}

fn copy_folder(from: impl AsRef<Path>, to: impl AsRef<Path>) {
    let _ = fs::remove_dir_all(&to);
    assert!(Command::new("cp").arg("-a").args([from.as_ref(), to.as_ref()]).status().unwrap().success());
}

/// Workers 0 and 1 save a table while worker 2 is down. Worker 1 then comes back from before that save, and
/// must not form a majority with worker 2.
fn check_old_disk_does_not_vote(is_run_elsewhere: bool) {
    let mut machines = Machines::start(&["a", "b", "c"]);
    (0..3).for_each(|worker| machines.await_ready(worker));
    machines.put("first", 10);
    machines.kill(1);
    copy_folder(machines.data(1), machines.path("old"));
    let original_memory = machines.runtime_dir(1).with_extension("original");
    if is_run_elsewhere {
        fs::rename(machines.runtime_dir(1), &original_memory).unwrap();
    }
    machines.restart(1);
    machines.await_ready(1);
    machines.kill(2);
    machines.put("late", 20);

    (0..2).for_each(|worker| machines.kill(worker));
    copy_folder(machines.path("old"), machines.data(1));
    if is_run_elsewhere {
        copy_folder(&original_memory, machines.runtime_dir(1));
    }
    (1..3).for_each(|worker| machines.restart(worker));
    machines.run(&["table", "list", "--leader-timeout", "12s"]).ended_with(4, "no majority");
    machines.restart(0);
    machines.check_rows("late", 20);
}

#[test]
fn a_folder_that_was_rolled_back_without_a_reboot_does_not_vote() {
    check_old_disk_does_not_vote(false);
}

#[test]
fn a_folder_whose_copy_has_run_on_another_machine_does_not_vote() {
    check_old_disk_does_not_vote(true);
}
