//! A block nested loop join, for a partition that hashing cannot divide.
//!
//! Each pass fills a table with the next build rows, and reads all probe rows. The states of those go from one pass to
//! the next on disk.

use std::sync::Arc;

use tidewater_batch::{BlockList, Column, Rows, SpillFile, Value};
use tidewater_types::TaskError;

use crate::matcher::{Emitter, Matcher};
use crate::partitions::Partitions;
use crate::table::{JoinTable, TableBuilder};

struct Passes<'a> {
    probe: &'a Partitions,
    partition: usize,
    /// The states that the last pass left for each block of probe rows.
    states: Option<(SpillFile, BlockList)>,
}

pub fn join(
    build: &Partitions,
    probe: &Partitions,
    partition: usize,
    out: &mut Emitter,
) -> Result<(), TaskError> {
    let mut passes = Passes { probe, partition, states: None };
    let mut table = TableBuilder::new(out.plan, out.workspace);
    for block in build.read(partition) {
        let block = block?;
        while !table.try_append(out.plan, &block) {
            passes.run(table.finish(out.plan), false, out)?;
        }
    }
    passes.run(table.finish(out.plan), true, out)
}

impl Passes<'_> {
    fn run(&mut self, table: JoinTable, is_last: bool, out: &mut Emitter) -> Result<(), TaskError> {
        let as_rows =
            |states: Vec<u8>| Rows { count: states.len(), columns: vec![Column::new(states, None)] };
        let mut matcher = Matcher::new(out.plan, Arc::new(table));
        let earlier = self.states.take();
        if !is_last && out.plan.tracks(&out.plan.probe) {
            self.states = Some((SpillFile::like(&as_rows(Vec::new()), out.workspace)?, BlockList::default()));
        }
        let mut earlier = earlier.iter().flat_map(|(file, blocks)| blocks.read_all(file));
        for block in self.probe.read(self.partition) {
            let block = block?;
            out.workspace.report_progress();
            let mut states = match earlier.next() {
                Some(states) => u8::unwrap(&states?.columns[0].values).to_vec(),
                None => vec![0; block.count],
            };
            let mut rest = &mut states[..];
            for piece in block.pieces(out.workspace.batch_limit()) {
                let states = rest.split_off_mut(..piece.count).expect("each row has a state");
                let batch = piece.into_batch(&out.plan.probe.schema);
                matcher.emit_matches(&batch, states, out)?;
                if is_last {
                    matcher.emit_probe_rows(&batch, states, out)?;
                }
            }
            if let Some((file, blocks)) = &mut self.states {
                blocks.push(file, &as_rows(states), out.workspace)?;
            }
        }
        matcher.finish(out)
    }
}
