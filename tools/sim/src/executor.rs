//! A single-threaded async executor on virtual time, so that clients, faults and attempts are sequential
//! code.
//!
//! A task that belongs to a process is frozen while the process is paused, and is dropped when it exits.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use crate::event::{Operation, Pid, SimEvent, SimTaskId};
use crate::world::World;
use crate::{SimulationSummary, Violation};

type SimTask = Pin<Box<dyn Future<Output = ()>>>;

type Spawned = Vec<(Option<Pid>, SimTask)>;

/// A task's handle on the simulated world.
#[derive(Clone)]
pub struct Sim {
    world: Rc<RefCell<World>>,
    spawned: Rc<RefCell<Spawned>>,
}

impl Sim {
    /// Runs until `main` returns or an invariant is violated. `run_operation` carries out what processes request.
    pub fn run<F: Future<Output = ()> + 'static>(
        world: World,
        run_operation: impl Fn(Self, Pid, Operation) -> F,
        main: impl AsyncFnOnce(Self) + 'static,
    ) -> Result<SimulationSummary, Violation> {
        let sim = Self { world: Rc::new(RefCell::new(world)), spawned: Rc::default() };
        let mut tasks = BTreeMap::new();
        let mut started = 0;
        sim.spawn(main);
        loop {
            for (pid, operation) in std::mem::take(&mut sim.world().operations) {
                sim.spawned
                    .borrow_mut()
                    .push((Some(pid), Box::pin(run_operation(sim.clone(), pid, operation))));
            }
            for (owner, task) in sim.spawned.take() {
                tasks.insert(SimTaskId(started), task);
                sim.world().schedule(Duration::ZERO, SimEvent::Wake(SimTaskId(started), owner));
                started += 1;
            }
            if sim.world().recorder.has_violation() || !tasks.contains_key(&SimTaskId(0)) {
                return sim.world().recorder.outcome();
            }
            let Some((id, is_orphan)) = sim.world().step() else { continue };
            let context = &mut Context::from_waker(Waker::noop());
            if tasks.get_mut(&id).is_some_and(|task| is_orphan || task.as_mut().poll(context).is_ready()) {
                tasks.remove(&id);
            }
        }
    }

    pub fn world(&self) -> RefMut<'_, World> {
        self.world.borrow_mut()
    }

    /// Like [`Self::world`], for places where the borrow would outlive the statement.
    pub fn with<T>(&self, look: impl FnOnce(&World) -> T) -> T {
        look(&self.world.borrow())
    }

    pub fn now(&self) -> Duration {
        self.world().now
    }

    pub fn chance(&self, chance: f64) -> bool {
        self.world().chance(chance)
    }

    pub fn spawn(&self, task: impl AsyncFnOnce(Self) + 'static) {
        let sim = self.clone();
        self.spawned.borrow_mut().push((None, Box::pin(async move { task(sim).await })));
    }

    pub async fn sleep(&self, time: Duration) {
        self.wait_for(time, |_| None::<()>).await;
    }

    pub async fn sleep_ms(&self, range: Range<u64>) {
        let time = self.world().millis(range);
        self.sleep(time).await;
    }

    /// Calls `look` whenever this task is woken, until it returns a value or `limit` has passed.
    pub async fn wait_for<T>(
        &self,
        limit: Duration,
        mut look: impl FnMut(&mut World) -> Option<T>,
    ) -> Option<T> {
        let deadline = self.now() + limit;
        let (id, owner) = self.world().running;
        self.world().schedule(limit, SimEvent::Wake(id, owner));
        poll_fn(|_| {
            let found = look(&mut self.world());
            if found.is_some() || self.now() >= deadline { Poll::Ready(found) } else { Poll::Pending }
        })
        .await
    }

    /// Polls the condition five times a second. There is no limit here, because the driver's watchdog has
    /// one.
    pub async fn until(&self, mut condition: impl FnMut(&mut World) -> bool) {
        while !condition(&mut self.world()) {
            self.sleep(Duration::from_millis(200)).await;
        }
    }
}
