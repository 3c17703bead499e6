//! The build phase: a table in memory, or partitions on disk with some of them in a table.

use std::rc::Rc;
use std::sync::Arc;

use arrow::array::RecordBatch;
use tidewater_batch::{Rows, Workspace, hash_rows};
use tidewater_types::TaskError;

use crate::bloom::BloomFilter;
use crate::index::{KeyIndex, KeyRange, TABLE_SEED};
use crate::output::RightSummary;
use crate::partitions::{Partitioner, Partitions, Scheme};
use crate::plan::{Plan, Side};
use crate::table::{JoinTable, TableBuilder, needed_bytes, without_repeated_keys};

pub struct Builder<'a> {
    plan: Rc<Plan>,
    workspace: Workspace<'a>,
    level: u32,
    table: TableBuilder,
    /// Once this exists, it gets all rows.
    partitioner: Option<Partitioner>,
    /// So does this.
    filter: Option<BloomFilter>,
    right: RightSummary,
}

pub struct BuildSide {
    pub(crate) table: Arc<JoinTable>,
    pub(crate) spilled: Option<Arc<SpilledBuild>>,
    pub(crate) filter: Option<BloomFilter>,
    pub(crate) right: RightSummary,
}

pub(crate) struct SpilledBuild {
    pub partitions: Partitions,
    /// Whether each partition is in the table too.
    pub is_resident: Vec<bool>,
}

impl BuildSide {
    pub fn memory_bytes(&self) -> usize {
        self.table.memory_bytes() + self.filter.as_ref().map_or(0, BloomFilter::bytes)
    }

    pub fn is_spilled(&self) -> bool {
        self.spilled.is_some()
    }

    /// It need not count rows that cannot affect the output.
    pub fn rows(&self) -> usize {
        let spilled =
            self.spilled.as_ref().map(|it| it.partitions.parts.iter().map(|partition| partition.rows).sum());
        spilled.unwrap_or(self.table.rows.count)
    }
}

impl<'a> Builder<'a> {
    pub(crate) fn new(plan: &Rc<Plan>, workspace: &Workspace<'a>, level: u32) -> Self {
        Self {
            table: TableBuilder::new(plan, workspace),
            plan: plan.clone(),
            workspace: workspace.clone(),
            level,
            partitioner: None,
            filter: None,
            right: RightSummary::default(),
        }
    }

    /// Makes a semi join keep only a Bloom filter of its right side. Some left rows without a match then pass too, and with
    /// the same size they are always the same ones.
    pub fn approximate(self, filter_bytes: usize) -> Self {
        Self { filter: Some(BloomFilter::new(filter_bytes)), ..self }
    }

    /// A batch without rows may lack columns too.
    pub fn push(&mut self, batch: &RecordBatch) -> Result<(), TaskError> {
        let plan = self.plan.clone();
        if batch.num_rows() > 0 && plan.build.side == Side::Right {
            self.right.add(&plan, batch, &plan.build.keys);
        }
        Rows::for_each_piece(batch, &plan.build.schema, self.workspace.batch_limit(), |rows| {
            match plan.null_keys(&rows, plan.is_correlated_in().into()).filter(|_| !plan.tracks(&plan.build))
            {
                Some(nulls) => self.push_rows(&rows.take(&Vec::from_iter(nulls.inner().set_indices_u32()))),
                None => self.push_rows(&rows),
            }
        })
    }

    /// The memory that a table of the rows so far needs. It is `None` once they have spilled.
    pub fn memory_bytes(&self) -> Option<usize> {
        self.partitioner.is_none().then(|| self.table.needed_bytes(&self.plan))
    }

    pub(crate) fn push_rows(&mut self, rows: &Rows) -> Result<(), TaskError> {
        if let Some(filter) = &mut self.filter {
            filter.insert(&hash_rows(&rows.project(&self.plan.build.keys), TABLE_SEED));
            return Ok(());
        }
        if self.partitioner.is_none() && self.table.try_append(&self.plan, rows) {
            return Ok(());
        }
        match &mut self.partitioner {
            Some(partitioner) => partitioner.push(rows, &self.workspace, &mut |_, block| Ok(Some(block))),
            None => {
                self.make_room()?;
                self.push_rows(rows)
            }
        }
    }

    /// Drops repeated keys if that frees most of the table, and otherwise starts to spill.
    fn make_room(&mut self) -> Result<(), TaskError> {
        let mut rows = self.table.take_rows();
        let index =
            self.plan.builds_key_set().then(|| KeyIndex::new(rows.project(&self.plan.build.keys), None, 0));
        match index.and_then(|index| without_repeated_keys(&rows, index)) {
            Some(distinct) => rows = distinct,
            None => {
                let scheme = Scheme::new(self.level, &self.workspace);
                self.partitioner =
                    Some(Partitioner::new(&self.plan, &self.plan.build, scheme, &self.workspace)?);
            }
        }
        rows.pieces(self.workspace.batch_limit()).try_for_each(|piece| self.push_rows(&piece))
    }

    pub fn finish(mut self) -> Result<Arc<BuildSide>, TaskError> {
        let spilled = self.partitioner.take().map(|partitioner| self.load_some(partitioner)).transpose()?;
        Ok(Arc::new(BuildSide {
            table: Arc::new(self.table.finish(&self.plan)),
            spilled,
            filter: self.filter,
            right: self.right,
        }))
    }

    /// Fills half of the memory with whole partitions. If the table is shared, the others must be joined beside it.
    fn load_some(&mut self, partitioner: Partitioner) -> Result<Arc<SpilledBuild>, TaskError> {
        let partitions = partitioner.finish(&self.workspace, &mut |_, block| Ok(Some(block)))?;
        let mut room = self.workspace.memory() / 2;
        let mut is_resident = vec![false; partitions.parts.len()];
        for (number, partition) in partitions.parts.iter().enumerate() {
            let bytes = needed_bytes(&self.plan, partition.rows, partition.bytes, KeyRange::WHOLE);
            if bytes <= room || partition.rows == 0 {
                room = room.saturating_sub(bytes);
                is_resident[number] = true;
                for block in partitions.read(number) {
                    assert!(
                        self.table.try_append(&self.plan, &block?),
                        "a table may take over half of the memory"
                    );
                }
            }
        }
        Ok(Arc::new(SpilledBuild { partitions, is_resident }))
    }
}
