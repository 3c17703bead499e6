//! A whole trial on this machine: a rig, the workload, some episodes, and the check.

use std::io;
use std::path::{Path, PathBuf};

use crate::check::{Verdict, check};
use crate::history::{self, Sight};
use crate::nemesis::{Episode, Nemesis, RECOVERY_BOUND, await_whole};
use crate::rig::{Layout, Rig};
use crate::within;
use crate::workload::{Caller, Load, Workload};

pub struct Trial {
    pub rig: Rig,
    pub workload: Workload,
    seed: u64,
    history: PathBuf,
}

impl Trial {
    /// Starts a cluster and stores the inputs. The history and the workers' logs stay in `folder`.
    pub fn start(layout: &Layout, load: Load, folder: &Path) -> io::Result<Self> {
        let history = folder.join("history.jsonl");
        let mut rig = Rig::new(layout, folder, &history)?;
        (0..rig.founders()).try_for_each(|machine| rig.start(machine))?;
        let caller = Caller::new(rig.target(), &folder.join("clients"), &history)?;
        await_whole(&mut rig, &caller)?;
        Ok(Self {
            rig,
            workload: Workload::prepare(caller, load, &folder.join("shared"))?,
            seed: load.seed,
            history,
        })
    }

    /// Plays the episodes under load, but for those that this host does not allow. Stops early if
    /// the cluster does not recover from one.
    pub fn play(mut self, episodes: impl IntoIterator<Item = Episode>) -> io::Result<Verdict> {
        let sandboxed = self.rig.sandbox.is_some();
        let is_possible =
            |episode: &Episode| sandboxed || !episode.faults.iter().any(|fault| fault.needs_sandbox());
        let mut nemesis = Nemesis::new(&mut self.rig, &self.workload, self.seed)?;
        let mut is_whole = true;
        self.workload.run(|| {
            let mut episodes = episodes.into_iter().filter(is_possible);
            while is_whole && let Some(episode) = episodes.next() {
                is_whole = nemesis.play(&episode)?;
            }
            Ok(())
        })?;
        if is_whole {
            self.await_removal()?;
        }
        self.conclude()
    }

    pub fn conclude(mut self) -> io::Result<Verdict> {
        self.rig.kill(&self.rig.running())?;
        Ok(check(&history::read(&self.history)?))
    }

    /// With every table dropped, no file may stay but the results of exports.
    fn await_removal(&self) -> io::Result<()> {
        let (kept, rig, mut files) = (self.workload.clear()?, &self.rig, Vec::new());
        let is_left_over = |path: &PathBuf| !kept.iter().any(|job| path.to_string_lossy().contains(job));
        let is_clear = within(RECOVERY_BOUND, || {
            let on = |machine| rig.copies(machine).into_iter().filter(is_left_over).chain(rig.runs(machine));
            files = rig.running().into_iter().flat_map(on).map(|path| path.display().to_string()).collect();
            files.is_empty()
        });
        if is_clear { Ok(()) } else { self.workload.caller.history.saw(Sight::Leftovers { files }) }
    }
}
