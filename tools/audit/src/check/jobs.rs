//! Each request by itself: one job, one outcome, and the right answer.

use std::collections::BTreeMap;

use super::{Promise, Verdict};
use crate::history::{Ask, Call, Content, Door, Exit, Millis, Run, Stamp, State};

/// Everything that was said about one job or one upload, in the order in which the calls began.
#[derive(Default)]
pub struct Request<'a> {
    pub calls: Vec<&'a Call>,
}

pub struct Requests<'a>(pub BTreeMap<u32, Request<'a>>);

/// What a call asked to have written.
pub struct Sending<'a> {
    pub call: &'a Call,
    pub stamp: Stamp,
    pub table: Option<&'a str>,
    expected: &'a str,
}

impl<'a> Request<'a> {
    pub fn sendings(&self) -> impl Iterator<Item = Sending<'a>> {
        self.calls.iter().filter_map(|&call| match &call.ask {
            Ask::Run(Run { stamp, save, expected, .. }) => {
                Some(Sending { call, stamp: *stamp, table: save.as_deref(), expected })
            }
            Ask::Put { table, stamp, expected } => {
                Some(Sending { call, stamp: *stamp, table: Some(table), expected })
            }
            _ => None,
        })
    }

    /// When somebody had first been told that it succeeded.
    pub fn confirmed(&self) -> Option<Millis> {
        let confirms = |call: &&&Call| match call.ask {
            Ask::Put { .. } => call.succeeded(),
            _ => call.state() == Some(State::Succeeded),
        };
        self.calls.iter().filter(confirms).map(|call| call.ended).min()
    }

    pub fn was_cancelled_before(&self, then: Millis) -> bool {
        self.calls.iter().any(|call| matches!(call.ask, Ask::Cancel { .. }) && call.began <= then)
    }

    fn has_failed(&self) -> bool {
        self.calls.iter().any(|call| call.state() == Some(State::Failed))
    }

    /// One client makes all the calls about a request, so each begins after the last has ended.
    fn check(&self, verdict: &mut Verdict) {
        let (mut id, mut known) = (None, None);
        for &call in &self.calls {
            if known.is_some() && call.exit == Exit::Code(2) {
                verdict.blame(Promise::Once, call, "a job that was accepted has been forgotten");
            }
            let Some(job) = &call.job else { continue };
            if *id.get_or_insert(&job.id) != &job.id {
                verdict.blame(Promise::Once, call, "one request has two jobs");
            }
            // `--detach` says only that the job was accepted.
            let Some(state) = job.state.filter(|_| known.is_none() || !is_detached(call)) else { continue };
            match known.replace(state) {
                Some(State::Open) | None if state == State::Succeeded && job.copies < 2 => {
                    verdict.blame(Promise::Saved, call, "a result was confirmed with fewer than two copies");
                }
                Some(ended @ (State::Succeeded | State::Failed)) if ended != state => {
                    verdict.blame(Promise::Once, call, &format!("a job that had {ended:?} is now {state:?}"));
                }
                _ => {}
            }
        }
        if known == Some(State::Open) {
            verdict.blame(Promise::Ends, self.calls[self.calls.len() - 1], "the job was never seen to end");
        }
        if let Some(state) = known {
            verdict.count(format!("jobs: {state:?}"), 1);
        }
    }
}

fn is_detached(call: &Call) -> bool {
    matches!(call.ask, Ask::Run(Run { detach: true, .. }))
}

impl<'a> Requests<'a> {
    pub fn of(calls: &[&'a Call]) -> Self {
        let mut requests = BTreeMap::<u32, Request>::new();
        for &call in calls {
            if let Some(request) = call.ask.request() {
                requests.entry(request).or_default().calls.push(call);
            }
        }
        Self(requests)
    }

    pub fn check(&self, calls: &[&Call], verdict: &mut Verdict) {
        self.0.values().for_each(|request| request.check(verdict));
        let mut sending_seen = BTreeMap::new();
        for &call in calls {
            check_exit_code(call, verdict);
            let Some(content) = &call.content else { continue };
            verdict.count("answers compared with the reference".into(), 1);
            match self.judge(call, content) {
                Err((promise, what)) => verdict.blame(promise, call, &format!("{what}, in {content:?}")),
                Ok(Stamp { request, sending })
                    if *sending_seen.entry(request).or_insert(sending) != sending =>
                {
                    verdict.blame(Promise::Once, call, &format!("request {request} ran twice"));
                }
                Ok(_) => {}
            }
        }
    }

    /// Says whose rows a call got, if it had a right to them.
    fn judge(&self, call: &Call, content: &Content) -> Result<Stamp, (Promise, &'static str)> {
        let [&stamp] = Vec::from_iter(&content.stamps)[..] else {
            return Err((Promise::Exact, "the rows are not those of one write"));
        };
        let is_source = |sending: &Sending| {
            let is_asked_for = match &call.ask {
                Ask::Get { table } => sending.table == Some(table),
                ask => ask.request() == Some(stamp.request),
            };
            is_asked_for && sending.stamp == stamp && sending.call.began <= call.ended
        };
        let source = self
            .0
            .get(&stamp.request)
            .and_then(|request| Some((request, request.sendings().find(is_source)?)));
        let (request, sending) = source.ok_or((Promise::Exact, "nobody had written these rows there"))?;
        // An export can fail after its job has succeeded, and then the job's rows may yet be fetched.
        let was_denied = matches!(sending.call.exit, Exit::Code(1..=3))
            && (sending.table.is_some() || sending.call.state() != Some(State::Succeeded));
        if sending.expected != content.fingerprint {
            Err((Promise::Exact, "the answer is not the reference's"))
        } else if was_denied || request.has_failed() {
            Err((Promise::ExitCodes, "what was said to have failed was published"))
        } else {
            Ok(stamp)
        }
    }
}

fn check_exit_code(call: &Call, verdict: &mut Verdict) {
    let writes_folder = matches!(call.ask, Ask::Get { .. } | Ask::Run(Run { save: None, .. }));
    let follows_job = matches!(call.ask, Ask::Run(_) | Ask::Wait { .. })
        && !is_detached(call)
        && call.door != Door::Gateway;
    let names_job = call.job.as_ref().is_some_and(|job| call.message.contains(&job.id));
    let complaint = match call.exit {
        Exit::Code(0) if writes_folder && call.content.is_none() => "it succeeded and wrote nothing",
        Exit::Code(0) if follows_job && call.state() != Some(State::Succeeded) => "its job has not succeeded",
        Exit::Code(1..=3) if call.content.is_some() => "it failed, and wrote its folder",
        Exit::Code(1..=4) if call.message.trim().is_empty() => "it names no cause",
        Exit::Code(4) if matches!(call.ask, Ask::Run(_)) && follows_job && !names_job => "it names no job",
        Exit::Code(..0 | 5..) | Exit::Crashed => "there is no such exit code",
        _ => return,
    };
    verdict.blame(Promise::ExitCodes, call, complaint);
}
