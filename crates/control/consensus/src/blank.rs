//! A worker with an empty disk, until it is given an id.
//!
//! It cannot know whether it is new or has lost a disk, so it never chooses an id itself. It knocks
//! at its peers' addresses, is pointed to the leader, and is admitted under an id never used before.
//!
//! The founder, whose address is the least of its peers', creates a cluster only once every one of
//! them has answered *this process* that it is blank too. A majority would not do: a founder that
//! lost its disk, with peers that had yet to start, would found a second cluster beside the first.
//!
//! A worker that has lost only its log still knows its cluster. It neither founds one nor counts as
//! blank for a founder, and no other cluster admits it, since that cluster would delete its files.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidewater_types::{Member, WorkerId};

use crate::message::{Body, Knock, Message, Says, Survey, Token, Transmit};
use crate::roster::{Boot, Seat};
use crate::saved::{Ballot, ClusterId, Identity, Position, Saved, Snapshot};
use crate::{Config, Output, Roster};

/// Knocks start this often, for a quick start, and slow down to [`KNOCK_SLOWEST`].
const KNOCK_SOONEST: Duration = Duration::from_millis(50);
const KNOCK_SLOWEST: Duration = Duration::from_millis(500);

pub(crate) struct Blank {
    config: Config,
    random: SmallRng,
    started: Duration,
    knock_at: Duration,
    /// Where the latest answer said to knock.
    door: Option<String>,
    /// At the founder, the peers that are known to be blank, by address.
    founders: Option<BTreeMap<String, Option<Seat>>>,
    seat: Option<Saved>,
}

impl Blank {
    pub fn new(mut config: Config, now: Duration) -> Self {
        let me = config.me.address.clone();
        if config.peers.is_empty() {
            config.peers.push(me.clone());
        }
        let door = config.peers.iter().min().cloned();
        let is_founder = door.as_ref() == Some(&me) && config.former_cluster.is_none();
        let founders = is_founder.then(|| {
            let mut founders: BTreeMap<_, _> = config.peers.iter().map(|peer| (peer.clone(), None)).collect();
            founders.insert(me, Some(Seat { member: config.me.clone(), boot: Boot(config.seed) }));
            founders
        });
        let random = SmallRng::seed_from_u64(config.seed);
        Self { config, random, started: now, knock_at: now, door, founders, seat: None }
    }

    pub fn poll_timeout(&self) -> Duration {
        self.knock_at
    }

    pub fn handle_timeout(&mut self, now: Duration, output: &mut Output) {
        if now < self.knock_at {
            return;
        }
        self.knock_at = now + ((now - self.started) / 4).clamp(KNOCK_SOONEST, KNOCK_SLOWEST);
        let anyone =
            self.config.peers.choose(&mut self.random).filter(|peer| Some(*peer) != self.door.as_ref());
        for door in self.door.iter().chain(anyone).filter(|door| **door != self.config.me.address) {
            self.knock(door, None, output);
        }
    }

    pub fn handle_message(&mut self, Message { reply_to, body }: Message, output: &mut Output) {
        match body {
            Body::Knock(knock) if knock.identity.is_none() && knock.former_cluster.is_none() => {
                self.hear_founder(*knock, output)
            }
            Body::Challenge { at, token } => {
                // Without a token it is hearsay, and following it at once could go round in circles.
                if token.is_some() || self.door.as_ref() != Some(&at) {
                    self.knock(&at, token, output);
                }
                self.door = Some(at);
            }
            Body::Welcome { boot, identity } if boot == self.boot() && identity.id.0 != 0 => {
                self.seat = Some(Saved::new(identity, Ballot::default(), Snapshot::default()));
            }
            Body::Peer { to, says: Says::Survey(Survey { round, .. }), .. } => {
                self.send(&reply_to, Body::Vacant { round, seat: to }, output);
            }
            // The leader may be calling a seat that was given to this process.
            Body::Peer { says: Says::Raft(_), .. } if self.door.as_ref() == Some(&reply_to) => {
                self.knock(&reply_to, None, output);
            }
            _ => {}
        }
    }

    /// What to start from, once this worker has been admitted or can found the cluster.
    pub fn take_seat(&mut self) -> Option<(Config, Saved)> {
        let saved = self.seat.take().or_else(|| self.found())?;
        Some((self.config.clone(), saved))
    }

    fn hear_founder(&mut self, knock: Knock, output: &mut Output) {
        let token = Token { issuer: self.boot(), last_id: WorkerId(0) };
        let Some(slot) = self.founders.as_mut().and_then(|all| all.get_mut(&knock.member.address)) else {
            return;
        };
        if knock.token == Some(token) {
            *slot = Some(Seat { member: knock.member, boot: knock.boot });
        } else if slot.as_ref().is_none_or(|seat| seat.boot != knock.boot) {
            let challenge = Body::Challenge { at: self.config.me.address.clone(), token: Some(token) };
            self.send(&knock.member.address, challenge, output);
        }
    }

    fn found(&mut self) -> Option<Saved> {
        let founders = self.founders.as_mut().filter(|all| all.values().all(Option::is_some))?;
        let listed = self.config.peers.iter().filter_map(|peer| founders.remove(peer).flatten());
        let number =
            |(id, seat): (u64, Seat)| Seat { member: Member { id: WorkerId(id), ..seat.member }, ..seat };
        let seats: Vec<Seat> = (1..).zip(listed).map(number).collect();
        let id = seats.iter().find(|seat| seat.member.address == self.config.me.address)?.member.id;
        Some(Saved::new(
            Identity { cluster: ClusterId(self.random.random()), id },
            Ballot { term: 1, vote: 0, commit: 1 },
            Snapshot::pack(Position { term: 1, index: 1 }, &Roster::found(id, seats), &[]),
        ))
    }

    fn boot(&self) -> Boot {
        Boot(self.config.seed)
    }

    fn knock(&self, door: &str, token: Option<Token>, output: &mut Output) {
        let former_cluster = self.config.former_cluster.map(ClusterId);
        let knock = Knock {
            member: self.config.me.clone(),
            boot: self.boot(),
            identity: None,
            former_cluster,
            token,
        };
        self.send(door, Body::Knock(Box::new(knock)), output);
    }

    fn send(&self, to: &str, body: Body, output: &mut Output) {
        let message = Message { reply_to: self.config.me.address.clone(), body };
        output.transmits.push_back(Transmit { to: to.to_owned(), message });
    }
}
