//! The way from records to a run.

use tidewater_aggregate::{Batch, Combiner, Lane, Stream, StreamId, hash_lanes};
use tidewater_model::{Ranges, TaskError};
use tidewater_plan::Shares;
use tidewater_run::{Buckets, Partitioner, Run, RunWriter};

use crate::attempt::Attempt;

/// Hashes records, sorts them into buckets, and spills when its buffer is full.
pub struct Spool<'a> {
    attempt: &'a Attempt<'a>,
    pub buffer: Partitioner,
    writer: RunWriter<'a>,
    exchange: usize,
    depth: u32,
    hashes: Vec<u64>,
}

impl<'a> Spool<'a> {
    /// See [`tidewater_plan::Program::seed`] for `exchange` and `depth`.
    pub fn new(attempt: &'a Attempt, exchange: usize, depth: u32, buckets: Buckets, memory: usize) -> Self {
        let buffer = Partitioner::new(buckets.clone(), memory);
        let writer =
            match (attempt.start_run(buckets), (exchange, depth) == (0, 0) && attempt.job.program.compresses)
            {
                (writer, true) => writer.compressing(&attempt.job.codes[exchange]),
                (writer, false) => writer,
            };
        Self { attempt, buffer, writer, exchange, depth, hashes: Vec::new() }
    }

    pub fn push(&mut self, stream: StreamId, batch: &Batch) -> Result<(), TaskError> {
        self.push_by(self.attempt.job.grouping.routing_lanes(stream, batch), stream, batch)
    }

    pub fn push_by(&mut self, routing: &[Lane], stream: StreamId, batch: &Batch) -> Result<(), TaskError> {
        let seed = self.attempt.job.program.seed(self.exchange, self.depth, stream);
        hash_lanes(routing, batch.rows, seed, &mut self.hashes);
        if self.depth == 0 && !routing.is_empty() {
            self.attempt.job.grouping.confine(stream, &mut self.hashes);
        }
        self.writer.add(&mut self.buffer, stream, batch, &self.hashes)
    }

    /// For records that do not go by a hash. `buckets` has one for each.
    pub fn push_to(
        &mut self,
        buckets: impl Iterator<Item = u32>,
        stream: StreamId,
        batch: &Batch,
    ) -> Result<(), TaskError> {
        self.hashes.clear();
        self.hashes.extend(buckets.map(|bucket| self.buffer.buckets().hash_in(bucket)));
        self.writer.add(&mut self.buffer, stream, batch, &self.hashes)
    }

    pub fn finish(mut self) -> Result<Run, TaskError> {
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
