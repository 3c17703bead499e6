//! Runs scripts on virtual time, so that a client, a fault or an attempt reads from top to bottom.
//!
//! A script that belongs to a process is frozen while the process is paused, and ends with it.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use crate::machine::Pid;
use crate::world::{Happening, World};
use crate::{Summary, Violation, engine};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScriptId(u64);

type Script = Pin<Box<dyn Future<Output = ()>>>;

type Spawned = Vec<(Option<Pid>, Script)>;

/// A script's handle on the world.
#[derive(Clone)]
pub struct Sim {
    world: Rc<RefCell<World>>,
    spawned: Rc<RefCell<Spawned>>,
}

impl Sim {
    /// Runs until `main` ends or a promise is broken.
    pub fn run(world: World, main: impl AsyncFnOnce(Self) + 'static) -> Result<Summary, Violation> {
        let sim = Self { world: Rc::new(RefCell::new(world)), spawned: Rc::default() };
        let mut scripts = BTreeMap::new();
        let mut started = 0;
        sim.spawn(main);
        loop {
            for (pid, errand) in std::mem::take(&mut sim.world().errands) {
                sim.spawned
                    .borrow_mut()
                    .push((Some(pid), Box::pin(engine::run_errand(sim.clone(), pid, errand))));
            }
            for (owner, script) in sim.spawned.take() {
                scripts.insert(ScriptId(started), script);
                sim.world().schedule(Duration::ZERO, Happening::Wake(ScriptId(started), owner));
                started += 1;
            }
            if sim.world().violation.is_some() || !scripts.contains_key(&ScriptId(0)) {
                return sim.world().verdict();
            }
            let Some((id, is_orphan)) = sim.world().step() else { continue };
            let context = &mut Context::from_waker(Waker::noop());
            if scripts
                .get_mut(&id)
                .is_some_and(|script| is_orphan || script.as_mut().poll(context).is_ready())
            {
                scripts.remove(&id);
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

    pub fn spawn(&self, script: impl AsyncFnOnce(Self) + 'static) {
        let sim = self.clone();
        self.spawned.borrow_mut().push((None, Box::pin(async move { script(sim).await })));
    }

    pub async fn sleep(&self, time: Duration) {
        self.wait_for(time, |_| None::<()>).await;
    }

    pub async fn sleep_ms(&self, range: Range<u64>) {
        let time = self.world().millis(range);
        self.sleep(time).await;
    }

    /// Looks for something whenever this script is woken, until `limit` has passed.
    pub async fn wait_for<T>(
        &self,
        limit: Duration,
        mut look: impl FnMut(&mut World) -> Option<T>,
    ) -> Option<T> {
        let deadline = self.now() + limit;
        let (id, owner) = self.world().running;
        self.world().schedule(limit, Happening::Wake(id, owner));
        poll_fn(|_| {
            let found = look(&mut self.world());
            if found.is_some() || self.now() >= deadline { Poll::Ready(found) } else { Poll::Pending }
        })
        .await
    }

    /// Looks five times a second. It has no limit, since the story has one for everything.
    pub async fn until(&self, mut is_so: impl FnMut(&mut World) -> bool) {
        while !is_so(&mut self.world()) {
            self.sleep(Duration::from_millis(200)).await;
        }
    }
}
