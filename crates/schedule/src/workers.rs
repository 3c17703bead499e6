//! The workers, as one job sees them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Index, IndexMut};
use std::time::Duration;

use tidewater_model::{AttemptId, ByteCount, WorkerId};

use crate::blame::Record;
use crate::crew::Place;
use crate::loss::Suspicion;
use crate::stage::TaskId;

/// A worker's position in [`Workers`], small enough to keep for every task.
pub type Who = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Up,
    /// It serves its runs and finishes its attempts, but takes nothing new.
    Draining,
    Down,
}

/// A task for one chosen worker: a retry, or a backup of a straggler.
#[derive(Clone, Copy, Debug)]
pub struct Errand {
    pub task: TaskId,
    pub backup: bool,
}

#[derive(Debug)]
pub struct Worker {
    pub id: WorkerId,
    /// Unknown for one that has only been named as a holder of input.
    pub label: Option<String>,
    pub slots: u32,
    pub standing: Standing,
    /// Until then it is not used, although it is alive, because it kept failing.
    pub benched_until: Option<Duration>,
    pub record: Record,
    pub suspicion: Suspicion,
    /// In the order of their stages.
    pub places: Vec<Place>,
    /// The stage and the crew, not its own, that it has been asked to help.
    pub guest_of: Option<(usize, usize)>,
    pub errands: VecDeque<Errand>,
    pub attempts: Vec<(AttemptId, TaskId)>,
    /// The accepted runs that it holds.
    pub runs: u32,
    /// It has a free slot, was refused a task, and has not been woken since.
    pub idle: bool,
    /// When it last asked for a task or was woken.
    pub seen_at: Duration,
    pub spilled: ByteCount,
    pub received: ByteCount,
}

impl Worker {
    pub fn is_usable(&self) -> bool {
        self.standing == Standing::Up && !self.is_out()
    }

    /// Whether its runs have been given up.
    pub fn is_out(&self) -> bool {
        self.standing == Standing::Down || self.benched_until.is_some() || self.suspicion.stands()
    }

    /// Whether it should have asked for a task by now. It may hang, or be busy with another job.
    pub fn is_absent(&self, now: Duration, patience: Duration) -> bool {
        !self.is_usable() || (!self.idle && now > self.seen_at + patience)
    }

    pub fn places_in(&self, stage: usize) -> impl Iterator<Item = Place> + '_ {
        let first = self.places.partition_point(|place| usize::from(place.stage) < stage);
        self.places[first..].iter().copied().take_while(move |place| usize::from(place.stage) == stage)
    }

    pub fn is_in(&self, stage: usize, crew: usize) -> bool {
        self.places_in(stage).any(|place| place.crew as usize == crew)
    }
}

/// Every worker that the job has heard of. None is ever removed.
#[derive(Debug, Default)]
pub struct Workers {
    list: Vec<Worker>,
    positions: BTreeMap<WorkerId, Who>,
}

impl Workers {
    pub fn find(&self, id: WorkerId) -> Option<Who> {
        self.positions.get(&id).copied()
    }

    /// A worker that is new starts as down. None if the job has heard of too many.
    pub fn find_or_add(&mut self, id: WorkerId, now: Duration) -> Option<Who> {
        if let Some(who) = self.find(id) {
            return Some(who);
        }
        let who = Who::try_from(self.list.len()).ok().filter(|&who| who < Who::MAX)?;
        self.positions.insert(id, who);
        self.list.push(Worker {
            id,
            label: None,
            slots: 1,
            standing: Standing::Down,
            benched_until: None,
            record: Record::default(),
            suspicion: Suspicion::Never,
            places: Vec::new(),
            guest_of: None,
            errands: VecDeque::new(),
            attempts: Vec::new(),
            runs: 0,
            idle: false,
            seen_at: now,
            spilled: ByteCount(0),
            received: ByteCount(0),
        });
        Some(who)
    }

    pub fn all(&self) -> std::ops::Range<Who> {
        0..self.list.len() as Who
    }

    pub fn iter(&self) -> impl Iterator<Item = &Worker> {
        self.list.iter()
    }

    /// In the order of their ids.
    pub fn usable(&self) -> impl Iterator<Item = Who> + '_ {
        self.positions.values().copied().filter(|&who| self[who].is_usable())
    }

    /// Whether the workers that `counts` admits are in more than one failure domain.
    pub fn span_domains(&self, counts: impl Fn(&Worker) -> bool) -> bool {
        let mut labels =
            self.iter().filter(|worker| counts(worker)).filter_map(|worker| worker.label.as_ref());
        labels.next().is_some_and(|first| labels.any(|label| label != first))
    }
}

impl Index<Who> for Workers {
    type Output = Worker;

    fn index(&self, who: Who) -> &Worker {
        &self.list[usize::from(who)]
    }
}

impl IndexMut<Who> for Workers {
    fn index_mut(&mut self, who: Who) -> &mut Worker {
        &mut self.list[usize::from(who)]
    }
}
