//! A client whose queries crash, exhaust or block the processes that run them.
//!
//! The queries call `misbehave()`, which exists only in test builds. Each such job must fail and name its
//! cause, and it excuses no failure of another client's job.

use std::io;
use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::Workload;
use super::queries::INPUT_TABLE;
use crate::history::{Exit, Operation, RecordedCall};

const OUT_OF_MEMORY: &str = "of memory that a task may use";
/// Each behavior comes with text that its job's error must contain. Those without any never end, and are
/// cancelled.
const MISBEHAVIORS: [(&str, Option<&str>); 9] = [
    ("panic", Some("was asked to panic")),
    ("abort", Some("SIGABRT")),
    ("exit", Some("exit status: 0")),
    ("recurse", Some("stack overflow")),
    ("allocate at once", Some(OUT_OF_MEMORY)),
    ("allocate gradually", Some(OUT_OF_MEMORY)),
    ("allocate then touch", Some(OUT_OF_MEMORY)),
    ("loop", None),
    ("sleep", None),
];
const MAX_MS_BEFORE_CANCEL: u64 = 3000;
/// Each attempt waits for the whole leader timeout, so together they outlast any episode.
const MAX_TRIES_WITHOUT_MAJORITY: usize = 10;

pub fn misbehave(workload: &Workload, random: &mut impl Rng) -> io::Result<()> {
    let &(how, cause) = MISBEHAVIORS.choose(random).expect("not empty");
    // The client evaluates a sample of the input, so the function is called only after the aggregation.
    let sql = format!(
        "SELECT misbehave(CASE WHEN count(DISTINCT shipment_id) > 0 THEN '{how}' END) FROM {INPUT_TABLE}"
    );
    let mut arguments = vec!["run", &sql];
    arguments.extend(workload.inputs[1].flags.iter().map(String::as_str));
    if let Some(cause) = cause {
        return workload
            .caller
            .call(Operation::Hostile { cause: Some(cause.into()) }, &arguments, None)
            .map(drop);
    }
    let request_id = format!("{}-{}", workload.name, workload.caller.new_write_id().request);
    arguments.extend(["--save", "audit_never_saved", "--detach", "--request-id", &request_id]);
    if let Some(job) = call_until_answered(workload, &arguments)?.job {
        sleep(Duration::from_millis(random.random_range(0..MAX_MS_BEFORE_CANCEL)));
        call_until_answered(workload, &["job", "cancel", &job.id])?;
    }
    Ok(())
}

fn call_until_answered(workload: &Workload, arguments: &[&str]) -> io::Result<RecordedCall> {
    for _ in 0..MAX_TRIES_WITHOUT_MAJORITY {
        let call = workload.caller.call(Operation::Hostile { cause: None }, arguments, None)?;
        if call.exit != Exit::Code(4) {
            return Ok(call);
        }
    }
    Err(io::Error::other(format!("{arguments:?} never found a leader")))
}
