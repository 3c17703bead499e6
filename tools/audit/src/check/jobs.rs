//! Checks each request by itself: it must have one job, one outcome and the right answer.

use std::collections::BTreeMap;

use super::{CheckReport, Promise};
use crate::history::{
    Exit, Interface, Millis, ObservedRows, ObservedState, Operation, RecordedCall, RollupRequest, WriteId,
};

/// All the calls about one job or one upload, in the order in which they began.
#[derive(Default)]
pub struct RequestHistory<'a> {
    pub calls: Vec<&'a RecordedCall>,
}

pub struct RequestHistories<'a>(pub BTreeMap<u32, RequestHistory<'a>>);

/// One call that asked for rows to be written.
pub struct Submission<'a> {
    pub call: &'a RecordedCall,
    pub write_id: WriteId,
    pub table: Option<&'a str>,
    expected: &'a str,
}

impl<'a> RequestHistory<'a> {
    pub fn submissions(&self) -> impl Iterator<Item = Submission<'a>> {
        self.calls.iter().filter_map(|&call| match &call.operation {
            Operation::Run(RollupRequest { write_id, save, expected, .. }) => {
                Some(Submission { call, write_id: *write_id, table: save.as_deref(), expected })
            }
            Operation::Put { table, write_id, expected } => {
                Some(Submission { call, write_id: *write_id, table: Some(table), expected })
            }
            _ => None,
        })
    }

    /// Returns the time at which a client was first told that the request succeeded.
    pub fn confirmed(&self) -> Option<Millis> {
        let confirms = |call: &&&RecordedCall| match call.operation {
            Operation::Put { .. } => call.succeeded(),
            _ => call.state() == Some(ObservedState::Succeeded),
        };
        self.calls.iter().filter(confirms).map(|call| call.ended).min()
    }

    pub fn was_cancelled_before(&self, then: Millis) -> bool {
        self.calls.iter().any(|call| matches!(call.operation, Operation::Cancel { .. }) && call.began <= then)
    }

    fn is_unwritten_export(&self) -> bool {
        self.submissions().all(|sent| sent.table.is_none() && sent.call.content.is_none())
    }

    fn has_failed(&self) -> bool {
        self.calls.iter().any(|call| call.state() == Some(ObservedState::Failed))
    }

    /// One client makes all the calls about a request, so each begins after the previous one has ended.
    fn check(&self, report: &mut CheckReport) {
        let (mut id, mut known) = (None, None);
        for &call in &self.calls {
            if known.is_some() && call.exit == Exit::Code(2) {
                report.report_call(Promise::Once, call, "a job that was accepted has been forgotten");
            }
            if matches!(call.operation, Operation::Wait { .. })
                && call.succeeded()
                && self.is_unwritten_export()
            {
                report.report_call(Promise::ExitCodes, call, "it confirms an export that wrote nothing");
            }
            let Some(job) = &call.job else { continue };
            if *id.get_or_insert(&job.id) != &job.id {
                report.report_call(Promise::Once, call, "one request has two jobs");
            }
            // `--detach` says only that the job was accepted.
            let Some(state) = job.state.filter(|_| known.is_none() || !is_detached(call)) else { continue };
            match known.replace(state) {
                Some(ObservedState::Open) | None if state == ObservedState::Succeeded && job.copies < 2 => {
                    report.report_call(
                        Promise::Saved,
                        call,
                        "a result was confirmed with fewer than two copies",
                    );
                }
                Some(ended @ (ObservedState::Succeeded | ObservedState::Failed)) if ended != state => {
                    report.report_call(
                        Promise::Once,
                        call,
                        &format!("a job that had {ended:?} is now {state:?}"),
                    );
                }
                _ => {}
            }
        }
        if known == Some(ObservedState::Open) {
            report.report_call(
                Promise::Ends,
                self.calls[self.calls.len() - 1],
                "the job was never seen to end",
            );
        }
        if let Some(state) = known {
            report.count(format!("jobs: {state:?}"), 1);
        }
    }
}

fn is_detached(call: &RecordedCall) -> bool {
    matches!(call.operation, Operation::Run(RollupRequest { detach: true, .. }))
}

impl<'a> RequestHistories<'a> {
    pub fn of(calls: &[&'a RecordedCall]) -> Self {
        let mut requests = BTreeMap::<u32, RequestHistory>::new();
        for &call in calls {
            if let Some(request) = call.operation.request() {
                requests.entry(request).or_default().calls.push(call);
            }
        }
        Self(requests)
    }

    pub fn check(&self, calls: &[&RecordedCall], report: &mut CheckReport) {
        self.0.values().for_each(|request| request.check(report));
        let mut submission_seen = BTreeMap::new();
        for &call in calls {
            check_exit_code(call, report);
            let Some(content) = &call.content else { continue };
            report.count("answers compared with the reference".into(), 1);
            match self.check_content(call, content) {
                Err((promise, what)) => report.report_call(promise, call, &format!("{what}, in {content:?}")),
                Ok(WriteId { request, submission })
                    if *submission_seen.entry(request).or_insert(submission) != submission =>
                {
                    report.report_call(Promise::Once, call, &format!("request {request} ran twice"));
                }
                Ok(_) => {}
            }
        }
    }

    /// Checks the rows that a call received, and returns the write that they came from.
    fn check_content(
        &self,
        call: &RecordedCall,
        content: &ObservedRows,
    ) -> Result<WriteId, (Promise, &'static str)> {
        let [&write_id] = Vec::from_iter(&content.write_ids)[..] else {
            return Err((Promise::Exact, "the rows are not those of one write"));
        };
        let is_source = |submission: &Submission| {
            let is_asked_for = match &call.operation {
                Operation::Get { table } => submission.table == Some(table),
                operation => operation.request() == Some(write_id.request),
            };
            is_asked_for && submission.write_id == write_id && submission.call.began <= call.ended
        };
        let source = self
            .0
            .get(&write_id.request)
            .and_then(|request| Some((request, request.submissions().find(is_source)?)));
        let (request, submission) = source.ok_or((Promise::Exact, "nobody had written these rows there"))?;
        // An export can fail after its job has succeeded, and the job's rows may then still be fetched.
        let was_denied = matches!(submission.call.exit, Exit::Code(1..=3))
            && (submission.table.is_some() || submission.call.state() != Some(ObservedState::Succeeded));
        if submission.expected != content.fingerprint {
            Err((Promise::Exact, "the answer is not the reference's"))
        } else if was_denied || request.has_failed() {
            Err((Promise::ExitCodes, "what was said to have failed was published"))
        } else {
            Ok(write_id)
        }
    }
}

fn check_exit_code(call: &RecordedCall, report: &mut CheckReport) {
    let writes_folder =
        matches!(call.operation, Operation::Get { .. } | Operation::Run(RollupRequest { save: None, .. }));
    let follows_job = matches!(call.operation, Operation::Run(_) | Operation::Wait { .. })
        && !is_detached(call)
        && call.interface != Interface::Gateway;
    let names_job = call.job.as_ref().is_some_and(|job| call.message.contains(&job.id));
    let complaint = match call.exit {
        Exit::Code(0) if writes_folder && call.content.is_none() => "it succeeded and wrote nothing",
        Exit::Code(0) if follows_job && call.state() != Some(ObservedState::Succeeded) => {
            "its job has not succeeded"
        }
        Exit::Code(1..=3) if call.content.is_some() => "it failed, and wrote its folder",
        Exit::Code(1..=4) if call.message.trim().is_empty() => "it names no cause",
        Exit::Code(4) if matches!(call.operation, Operation::Run(_)) && follows_job && !names_job => {
            "it names no job"
        }
        Exit::Code(..0 | 5..) | Exit::Crashed => "there is no such exit code",
        _ => return,
    };
    report.report_call(Promise::ExitCodes, call, complaint);
}
