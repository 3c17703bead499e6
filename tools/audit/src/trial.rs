//! A whole trial on this machine: a testbed, the workload, some episodes and the check.

use std::io;
use std::path::{Path, PathBuf};

use crate::check::{CheckReport, check};
use crate::history::{self, Observation};
use crate::nemesis::{Episode, Nemesis, RECOVERY_TIMEOUT, await_recovery};
use crate::testbed::{Testbed, TestbedOptions};
use crate::wait_until;
use crate::workload::{CallRecorder, Workload, WorkloadOptions};

pub struct Trial {
    pub testbed: Testbed,
    pub workload: Workload,
    seed: u64,
    history: PathBuf,
}

impl Trial {
    /// Starts a cluster and stores the inputs. The history and the workers' logs stay in `folder`.
    pub fn start(layout: &TestbedOptions, load: WorkloadOptions, folder: &Path) -> io::Result<Self> {
        let history = folder.join("history.jsonl");
        let mut testbed = Testbed::new(layout, folder, &history)?;
        (0..testbed.founders()).try_for_each(|machine| testbed.start(machine))?;
        testbed.target().found()?;
        let caller = CallRecorder::new(testbed.target(), &folder.join("clients"), &history)?;
        await_recovery(&mut testbed, &caller)?;
        Ok(Self {
            testbed,
            workload: Workload::prepare(caller, load, &folder.join("shared"))?,
            seed: load.seed,
            history,
        })
    }

    /// Runs the episodes under load, and stops early if the cluster does not recover from one. A fault that this
    /// host does not allow is an error.
    pub fn run_episodes(mut self, episodes: impl IntoIterator<Item = Episode>) -> io::Result<CheckReport> {
        let mut nemesis = Nemesis::new(&mut self.testbed, &self.workload, self.seed)?;
        let mut has_recovered = true;
        self.workload.run(|| {
            let mut episodes = episodes.into_iter();
            while has_recovered && let Some(episode) = episodes.next() {
                has_recovered = nemesis.run_episode(&episode)?;
            }
            Ok(())
        })?;
        if has_recovered {
            self.await_removal()?;
        }
        self.conclude()
    }

    pub fn conclude(mut self) -> io::Result<CheckReport> {
        self.testbed.kill(&self.testbed.running())?;
        Ok(check(&history::read(&self.history)?))
    }

    /// Drops every table, and checks that only the results of exports remain on the disks.
    fn await_removal(&self) -> io::Result<()> {
        let (kept, testbed, mut files) = (self.workload.clear()?, &self.testbed, Vec::new());
        let is_left_over = |path: &PathBuf| !kept.iter().any(|job| path.to_string_lossy().contains(job));
        let is_clear = wait_until(RECOVERY_TIMEOUT, || {
            let on = |machine| {
                testbed.copies(machine).into_iter().filter(is_left_over).chain(testbed.runs(machine))
            };
            files =
                testbed.running().into_iter().flat_map(on).map(|path| path.display().to_string()).collect();
            files.is_empty()
        });
        if is_clear {
            Ok(())
        } else {
            self.workload.caller.history.record_observation(Observation::Leftovers { files })
        }
    }
}
