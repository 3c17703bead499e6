//! A worker's copies of table files, and moving them between machines.
//!
//! A file is written once and never changed. This crate keeps copies and moves them; which copies
//! should exist is the control plane's business.
//!
//! - A copy is listed, and its sender is told, only once it and its folder are fsynced.
//! - Every page is checked whenever it is read, and every transfer is checked end to end.
//! - Transfers share a few buffers, and none is held while waiting for a peer that has stalled.
//!
//! [`Store`] is a worker's side. [`Remote`] reads and writes copies on other machines, and is all
//! that a client needs.

mod buffers;
mod checksum;
mod local;
mod offline;
mod upload;
mod client;
mod folder;
mod store;
mod transfer;
mod writer;

pub use local::{LocalReplica, ReplicaReader};
pub use offline::{ReplicaName, OfflineReplica, list_replicas};
pub use client::ReplicaClient;
pub use folder::{ReplicaEvent, ReplicaStatus, ReplicaMeta};
pub use store::{ReplicaStore, ReplicaStoreConfig};
pub use writer::ReplicatedWriter;
