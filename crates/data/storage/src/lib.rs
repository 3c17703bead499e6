//! A worker's replicas of table files, and their transfer between machines.
//!
//! A file is written once and never changed. This crate stores and transfers replicas. The leader decides which
//! replicas should exist.
//!
//! - A replica is listed, and its sender is acknowledged, only after the file and its folder have been fsynced.
//! - Every page is verified each time it is read, and every transfer has an end-to-end checksum.
//! - Transfers share a few buffers, and no buffer is held while waiting for a stalled peer.
//!
//! [`ReplicaStore`] is the worker's side. [`ReplicaClient`] reads and writes replicas on other machines, and is all
//! that a client needs.

mod buffers;
mod candidates;
mod checksum;
mod client;
mod folder;
mod local;
mod offline;
mod reserve;
mod scrub_position;
mod store;
mod transfer;
mod upload;
mod writer;

pub use client::ReplicaClient;
pub use folder::{ReplicaEvent, ReplicaMeta, ReplicaStatus};
pub use local::{LocalReplica, ReplicaReader};
pub use offline::{ReplicaName, list_replicas};
pub use store::{ReplicaStore, ReplicaStoreConfig};
pub use tidewater_memory::DiskReserve;
pub use writer::ReplicatedWriter;

#[test]
fn the_formats_match_the_golden_files() {
    tidewater_golden::check("storage", |formats| {
        formats.add::<transfer::StoreRequest>("request");
        formats.add::<transfer::Section>("section");
        formats.add::<transfer::StoreResponse<ReplicaMeta>>("response");
    });
}
