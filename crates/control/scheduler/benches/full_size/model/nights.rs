//! What happens to the fleet during each kind of night. Times are shares of a clean night's.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::MEMBERS;

/// A lost machine's replacement arrives after this share of a night. With steady churn, it takes two minutes.
const REPLACEMENT_DELAY: f64 = 0.2;
const CHURN_REPLACEMENT_S: f64 = 120.0;
const SLOW_SPEED: f64 = 0.2;

#[derive(Clone, Copy, Debug)]
pub enum Night {
    Clean,
    /// 30% of the fleet goes in the middle of the night, half of it with this much notice. One more machine follows, and
    /// one in fifty is slow throughout.
    Spot {
        notice: f64,
    },
    /// This share of the fleet is replaced in each night's time.
    Churn {
        share: f64,
    },
    /// This share of the elastic workers goes at once, and at least one.
    Loss {
        share: f64,
        at: f64,
    },
    /// The leader's machine is lost, with its runs.
    LostLeader {
        at: f64,
    },
    /// One more worker joins, whose disk is twice as large.
    RoomyNewcomer {
        at: f64,
    },
    /// Leadership keeps moving, and no machine is lost.
    LostLeaders {
        every: f64,
    },
}

#[derive(Clone, Copy, Debug)]
pub enum Event {
    Notice(usize),
    /// Without a victim, any live elastic worker goes.
    Vanish {
        victim: Option<usize>,
        replaced_after: f64,
    },
    SlowDown(usize, f64),
    Join,
    JoinWithRoom,
    LoseLeader,
}

impl Night {
    /// Returns the events of `limit` times a clean night, each with its time in seconds.
    pub fn events(self, workers: usize, clean_s: f64, limit: f64, random: &mut StdRng) -> Vec<(f64, Event)> {
        let mut victims = Vec::from_iter(MEMBERS..workers);
        victims.shuffle(random);
        let vanish = |victim| Event::Vanish { victim, replaced_after: REPLACEMENT_DELAY * clean_s };
        let mut events = Vec::new();
        match self {
            Self::Clean => {}
            Self::Spot { notice } => {
                for (count, &victim) in victims[..workers * 3 / 10].iter().enumerate() {
                    let at = random.random_range(0.45..0.55);
                    events.push((at, vanish(Some(victim))));
                    events.extend(
                        (count % 2 == 0 && notice > 0.0).then_some((at - notice, Event::Notice(victim))),
                    );
                }
                events.push((0.6, vanish(None)));
                let slow = victims.iter().rev().take(workers / 50);
                events.extend(slow.map(|&it| (0.0, Event::SlowDown(it, SLOW_SPEED))));
            }
            Self::Churn { share } => {
                let mut at = 0.0;
                while at < limit {
                    at -= random.random::<f64>().ln() / (share * workers as f64);
                    events.push((at, Event::Vanish { victim: None, replaced_after: CHURN_REPLACEMENT_S }));
                }
            }
            Self::Loss { share, at } => {
                let count = ((victims.len() as f64 * share) as usize).max(1);
                events.extend(victims[..count].iter().map(|&it| (at, vanish(Some(it)))));
            }
            Self::LostLeader { at } => events.extend([(at, vanish(Some(0))), (at, Event::LoseLeader)]),
            Self::RoomyNewcomer { at } => events.push((at, Event::JoinWithRoom)),
            Self::LostLeaders { every } => events
                .extend((1..(limit / every) as u32).map(|it| (f64::from(it) * every, Event::LoseLeader))),
        }
        events.into_iter().map(|(at, event)| (at * clean_s, event)).collect()
    }
}
