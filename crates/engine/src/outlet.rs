//! The way from records to a run.

use tidewater_aggregate::{Batch, Combiner, Lane, Stream, StreamId, hash_lanes};
use tidewater_model::{Ranges, TaskError};
use tidewater_plan::{Program, Shares};
use tidewater_run::{Buckets, Partitioner, Run, RunWriter};

use crate::attempt::Attempt;

/// Hashes records, sorts them into buckets, and spills when its buffer is full.
pub struct Spool<'a> {
    attempt: &'a Attempt<'a>,
    pub buffer: Partitioner,
    writer: RunWriter,
    exchange: usize,
    depth: u32,
    hashes: Vec<u64>,
    columns: Option<tidewater_run::Columns>,
    pub pusher: Option<tidewater_shuffle::Pusher>,
}

impl<'a> Spool<'a> {
    /// See [`Program::seed`] for `exchange` and `depth`.
    pub fn new(attempt: &'a Attempt, exchange: usize, depth: u32, buckets: Buckets, memory: usize) -> Self {
        let (job, is_first) = (attempt.job, (exchange, depth) == (0, 0));
        let columns = (is_first && tidewater_model::trying("columns"))
            .then(|| tidewater_run::Columns::new(buckets.clone(), memory));
        let pusher = (is_first && tidewater_model::trying("push")).then(|| {
            attempt.engine.shuffle.pusher(
                attempt.task.job,
                job.plan.exchanges[0].ranges,
                job.program.exchanges[0].1,
            )
        });
        let buffer = Partitioner::new(buckets.clone(), if pusher.is_some() { memory / 6 } else { memory });
        let mut writer = attempt.start_run(buckets);
        if is_first {
            writer.sort_by = job.sort_by();
        }
        Self { attempt, buffer, writer, exchange, depth, hashes: Vec::new(), columns, pusher }
    }

    pub fn push(&mut self, stream: StreamId, batch: &Batch) -> Result<(), TaskError> {
        self.push_by(self.attempt.job.grouping.routing_lanes(stream, batch), stream, batch)
    }

    pub fn push_by(&mut self, routing: &[Lane], stream: StreamId, batch: &Batch) -> Result<(), TaskError> {
        hash_lanes(routing, batch.rows, Program::seed(self.exchange, self.depth, stream), &mut self.hashes);
        if let Some(columns) = &mut self.columns {
            return self.writer.add_columns(columns, stream, batch, &self.hashes);
        }
        if let Some(pusher) = &mut self.pusher {
            let mut done = 0;
            while done < batch.rows {
                let step = batch.slice(done, (batch.rows - done).min(tidewater_aggregate::BATCH_ROWS));
                let taken = self.buffer.push(stream, &step, &self.hashes[done..]);
                done += taken;
                if taken < step.rows {
                    pusher.push(&mut self.buffer)?;
                }
            }
            return Ok(());
        }
        self.writer.add(&mut self.buffer, stream, batch, &self.hashes)
    }

    pub fn finish(mut self) -> Result<Run, TaskError> {
        if let Some(columns) = &mut self.columns {
            self.writer.spill_columns(columns)?;
        }
        if let Some(pusher) = &mut self.pusher {
            pusher.push(&mut self.buffer)?;
            pusher.wait()?;
            self.attempt.pushed.set(pusher.sent);
        }
        self.attempt.finish_run(self.writer, &mut self.buffer)
    }

    /// If anything has been spilled, spills the rest too and gives the run. If not, the records are
    /// all still in the buffer.
    pub fn take_spilled(&mut self) -> Result<Option<Run>, TaskError> {
        if !self.writer.has_spilled() {
            return Ok(None);
        }
        let writer =
            std::mem::replace(&mut self.writer, self.attempt.start_run(self.buffer.buckets().clone()));
        self.attempt.finish_run(writer, &mut self.buffer).map(Some)
    }

    /// Empties it, for other records in other buckets.
    pub fn restart(&mut self, buckets: Buckets) {
        self.buffer.reset(buckets.clone());
        self.writer = self.attempt.start_run(buckets);
    }
}

/// A task's output: combines what can be combined, and spools it for the next level.
pub struct Outlet<'a> {
    pub combiner: Combiner,
    pub spool: Spool<'a>,
}

impl<'a> Outlet<'a> {
    /// For the tasks at `level` of `exchange`. The records all fall in `ranges`, if that is given.
    pub fn new(
        attempt: &'a Attempt,
        exchange: usize,
        level: usize,
        ranges: Option<Ranges>,
        shares: Shares,
    ) -> Self {
        let job = attempt.job;
        Self {
            combiner: Combiner::new(&job.grouping, shares.combiner, job.program.hot_share),
            spool: Spool::new(attempt, exchange, 0, job.buckets(exchange, level, ranges), shares.buffer),
        }
    }

    pub fn add(&mut self, stream: Stream, batch: &Batch) -> Result<(), TaskError> {
        let id = self.spool.attempt.job.grouping.id(stream);
        match stream {
            _ if batch.rows == 0 => Ok(()),
            Stream::Rows { .. } => self.spool.push(id, batch),
            _ => self.combiner.add(id, batch, &mut |id, batch| self.spool.push(id, &batch)),
        }
    }

    /// Adds the measures that some rows carry, if they carry any, to every grouping set.
    pub fn add_measures(&mut self, column: usize, rows: &Batch) -> Result<(), TaskError> {
        let grouping = &self.spool.attempt.job.grouping;
        (0..grouping.sets()).try_for_each(|set| {
            grouping
                .measures_of(column, set, rows)
                .map_or(Ok(()), |partials| self.add(Stream::Partials { set }, &partials))
        })
    }

    pub fn finish(mut self) -> Result<Run, TaskError> {
        self.combiner.flush(&mut |id, batch| self.spool.push(id, &batch))?;
        self.spool.finish()
    }
}
