//! The leader's part in a rolling upgrade.
//!
//! Two builds may differ in how they hash, encode or evaluate rows, so a job never mixes their work. A leader gives
//! tasks only to the workers of its own build, and adopts only their output. The others still vote, and store and serve
//! replicas. Leadership moves to the build that most workers run, and the running jobs then start again on that build.
//! Runs, hashes and the shuffle are therefore free to change between releases.

use std::collections::BTreeMap;

use tidewater_types::format::{Build, FormatVersion};
use tidewater_types::{Failure, WorkerId};

use super::sessions::Sessions;
use crate::catalog::refusal;
use crate::context::ControlContext;

/// A refusal names at most this many workers.
const MAX_NAMED_WORKERS: usize = 8;

/// Transfers leadership if more live workers run another build than run this one.
pub(super) fn follow_most_workers(cx: &mut ControlContext, sessions: &Sessions) {
    let membership = cx.consensus.membership().clone();
    let members = &cx.catalog.members;
    let build_of = |id| {
        let build = membership.build(id).unwrap_or(cx.build);
        let presumed_hash = if build == cx.build { cx.source_hash } else { 0 };
        (build, sessions.get(id).and_then(|session| session.source_hash).unwrap_or(presumed_hash))
    };
    let mut counts = BTreeMap::<(Build, u64), usize>::new();
    for member in members.active().filter(|member| !sessions.liveness.is_reported_dead(member.id)) {
        *counts.entry(build_of(member.id)).or_default() += 1;
    }
    let own = counts.get(&(cx.build, cx.source_hash)).copied().unwrap_or(0);
    let larger = counts.into_iter().filter(|&(_, count)| count > own).max_by_key(|&(_, count)| count);
    let Some((build, _)) = larger else { return };
    let is_eligible = |id| {
        build_of(id) == build
            && sessions.is_active_voter(id)
            && sessions.slow.get(id).is_none()
            && !members.is_draining(id)
    };
    // An error means that this worker no longer leads, which is the goal.
    let _ = cx.consensus.transfer_leadership(cx.now, "more workers run another build", is_eligible);
}

/// Starts raising the cluster version, and returns whether it has reached `version`.
pub(super) fn finalize(cx: &mut ControlContext, version: FormatVersion) -> Result<bool, Failure> {
    if cx.consensus.cluster_version() >= version {
        return Ok(true);
    }
    let membership = cx.consensus.membership();
    let lacks_version =
        |id: &WorkerId| membership.build(*id).is_some_and(|build| !build.formats.contains(version));
    let behind: Vec<_> = membership.members().map(|member| member.id).filter(lacks_version).collect();
    if !behind.is_empty() {
        let named: Vec<_> = behind.iter().take(MAX_NAMED_WORKERS).map(WorkerId::to_string).collect();
        let more = if behind.len() > named.len() { " and others" } else { "" };
        return Err(refusal(format!(
            "format version {version} is not supported by {}{more}: upgrade every worker first, and `tidewater cluster \
             remove` any that is gone for good",
            named.join(", ")
        )));
    }
    // If the log is busy or the leader changes, the client asks again.
    let _ = cx.consensus.finalize(cx.now, version);
    Ok(false)
}
