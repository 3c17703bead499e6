//! Scripted stories on virtual time, each about one rule. The simulator finds what nobody thought of;
//! these say what is meant to happen, and how soon.

mod client;
mod jobs;
mod lists;
mod members;
mod request_ids;
mod stops;
mod tables;
mod cluster;
