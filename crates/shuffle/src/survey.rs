//! Asking a task's sources what they hold for it, and checking that this is what it should count.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use tidewater_machine::Cancel;
use tidewater_model::{Coverage, Failure, JobId, Source, StageId, Task, TaskError, WorkerId};
use tidewater_net::Service;

use crate::protocol::{Description, Lost, MESSAGE_BYTES, Request, Selection};
use crate::{MOST_REQUESTS, Shuffle, Spawned, own_disk};

/// The most sizes, over all sources, that are asked for ahead of the task that needs them.
const SIZES_AHEAD: usize = 32 << 10;

/// What a task's sources hold of its buckets.
pub struct Survey {
    pub(crate) shuffle: Shuffle,
    pub(crate) cancel: Cancel,
    answers: Arc<Answers>,
    pub buckets: Range<u32>,
    /// About what each bucket's rows take, over all sources, when they are packed and not compressed.
    pub sizes: Vec<u64>,
    /// An estimate.
    pub rows: u64,
}

/// What some sources said of some buckets. Runs never change, so it stays true.
pub(crate) struct Answers {
    pub job: JobId,
    stage: StageId,
    sources: Vec<Source>,
    buckets: Range<u32>,
    covers: Coverage,
    /// For each source, without its coverage.
    descriptions: Vec<Description>,
}

impl Shuffle {
    /// Refuses sources that overlap, or that cover anything but what the task says.
    ///
    /// A worker's next task usually reads the next buckets of the same runs, and on a real network a
    /// request costs as much as a hundred kilobytes. So the buckets up to `ahead` are asked about too.
    pub fn survey(
        &self,
        task: &Task,
        buckets: Range<u32>,
        ahead: u32,
        cancel: &Cancel,
    ) -> Result<Survey, TaskError> {
        let known = self.latest.lock().clone().filter(|answers| answers.serve(task, &buckets));
        let answers = match known {
            Some(answers) => answers,
            None => {
                let end =
                    ahead.min(buckets.end.saturating_add((SIZES_AHEAD / task.sources.len().max(1)) as u32));
                let answers =
                    Arc::new(self.ask_sources(task, buckets.start..end.max(buckets.end), cancel)?);
                if end > buckets.end {
                    *self.latest.lock() = Some(answers.clone());
                }
                answers
            }
        };
        if answers.covers != task.covers {
            let (ranges, found, wanted) = (task.ranges, &answers.covers, &task.covers);
            return Err(
                Failure::internal(format!("the runs for {ranges} cover {found} and not {wanted}")).into()
            );
        }
        let (mut sizes, mut rows) = (vec![0; buckets.len()], 0.0);
        for (source, description) in answers.descriptions.iter().enumerate() {
            let described = description.sizes.iter().map(|&size| size as f64).sum::<f64>().max(1.0);
            for (total, &size) in sizes.iter_mut().zip(answers.sizes(source, &buckets)) {
                *total += (size as f64 / described * description.packed_bytes as f64).ceil() as u64;
                rows += size as f64 / described * description.rows as f64;
            }
        }
        Ok(Survey {
            shuffle: self.clone(),
            cancel: cancel.clone(),
            answers,
            buckets,
            sizes,
            rows: rows.ceil() as u64,
        })
    }

    fn ask_sources(&self, task: &Task, buckets: Range<u32>, cancel: &Cancel) -> Result<Answers, TaskError> {
        let (job, stage) = (task.job, StageId(task.stage.0 - 1));
        let describe = |source: &Source| {
            let selection = Selection { job, stage, runs: source.runs.clone(), buckets: buckets.clone() };
            self.clone().describe(source.holder, selection)
        };
        let requests = futures::stream::iter(task.sources.iter().map(describe).collect::<Vec<_>>());
        let asking = Spawned(self.runtime.spawn(requests.buffered(MOST_REQUESTS).try_collect::<Vec<_>>()));
        let mut descriptions = self.wait(asking, cancel)?;
        let covers =
            Coverage::disjoint_union(descriptions.iter().flat_map(|description| &description.covers))
                .map_err(|overlap| {
                    Failure::internal(format!("the runs for {} overlap: {overlap}", task.ranges))
                })?;
        for description in &mut descriptions {
            description.covers = Vec::new();
            description.sizes.resize(buckets.len(), 0);
        }
        Ok(Answers { job, stage, sources: task.sources.clone(), buckets, covers, descriptions })
    }

    async fn describe(self, holder: WorkerId, selection: Selection) -> Result<Description, TaskError> {
        let answer = if holder == self.dialer.me() {
            own_disk(self.holdings.describe(selection)).await?
        } else {
            let mut connection =
                self.dialer.call(holder, Service::Shuffle, &Request::Describe(selection)).await?;
            let answer = connection.receive_message(MESSAGE_BYTES).await?;
            self.dialer.release(connection);
            answer
        };
        answer.map_err(|lost: Lost| lost.on(holder))
    }
}

impl Answers {
    fn serve(&self, task: &Task, buckets: &Range<u32>) -> bool {
        (self.job, self.stage.0 + 1, &self.sources) == (task.job, task.stage.0, &task.sources)
            && self.buckets.start <= buckets.start
            && buckets.end <= self.buckets.end
    }

    fn sizes(&self, source: usize, span: &Range<u32>) -> &[u64] {
        &self.descriptions[source].sizes[(span.start - self.buckets.start) as usize..][..span.len()]
    }
}

impl Survey {
    /// By the runs' own word.
    pub fn covers(&self) -> Coverage {
        self.answers.covers.clone()
    }

    pub fn bytes(&self) -> u64 {
        self.sizes.iter().sum()
    }

    pub fn bytes_in(&self, span: &Range<u32>) -> u64 {
        self.sizes[(span.start - self.buckets.start) as usize..][..span.len()].iter().sum()
    }

    /// Exactly what each source will send of a span.
    pub(crate) fn sent_in(&self, span: &Range<u32>) -> impl Iterator<Item = u64> {
        (0..self.answers.sources.len()).map(move |source| self.answers.sizes(source, span).iter().sum())
    }

    pub(crate) fn source(&self, source: usize) -> (JobId, WorkerId) {
        (self.answers.job, self.answers.sources[source].holder)
    }

    pub(crate) fn selection(&self, source: usize, buckets: Range<u32>) -> Selection {
        let Answers { job, stage, ref sources, .. } = *self.answers;
        Selection { job, stage, runs: sources[source].runs.clone(), buckets }
    }
}
