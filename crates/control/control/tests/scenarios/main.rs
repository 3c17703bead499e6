//! Scripted scenarios on virtual time, each of which tests one rule. The simulator searches for unexpected
//! failures, and these tests state what should happen and how soon.

mod client;
mod cluster;
mod crashes;
mod departures;
mod elastic;
mod full_catalog;
mod healing;
mod jobs;
mod ledger;
mod lists;
mod members;
mod names;
mod old_claims;
mod plans;
mod priorities;
mod records;
mod repair;
mod request_ids;
mod results;
mod room;
mod statements;
mod stops;
mod swaps;
mod tables;
mod unlogged;
mod upgrades;
