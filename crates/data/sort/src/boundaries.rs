//! Where partitions and groups of peers begin in sorted rows, and the ranks that follow from that.

use tidewater_batch::Rows;
use tidewater_expr::relation::Ranking;

/// The *mark* of the first row of a group of peers. That of any later row is zero.
pub const NEW_GROUP: u8 = 1;
/// The mark of the first row of a partition. It includes the bit of [`NEW_GROUP`].
pub const NEW_PARTITION: u8 = 3;

#[derive(Clone)]
pub struct Boundaries {
    /// The partition's columns, and then the order's.
    keys: Vec<usize>,
    partition_keys: usize,
    /// The keys of the last row so far.
    last: Option<Rows>,
}

impl Boundaries {
    pub fn new(keys: Vec<usize>, partition_keys: usize) -> Self {
        Self { keys, partition_keys, last: None }
    }

    /// The marks of the next rows, of which there is at least one.
    pub fn marks(&mut self, rows: &Rows) -> Vec<u8> {
        let keys = rows.project(&self.keys);
        let mut marks = vec![0; rows.count];
        for (at, column) in keys.columns.iter().enumerate() {
            let mark = if at < self.partition_keys { NEW_PARTITION } else { NEW_GROUP };
            column.mark_changes(mark, &mut marks);
            marks[0] |= mark
                * u8::from(self.last.as_ref().is_some_and(|last| !column.equals(0, &last.columns[at], 0)));
        }
        if self.last.replace(keys.take(&[rows.count as u32 - 1])).is_none() {
            marks[0] = NEW_PARTITION;
        }
        marks
    }
}

/// The ranks of one row.
#[derive(Clone, Copy, Default)]
pub struct Ranks {
    pub row_number: u64,
    pub rank: u64,
    pub dense_rank: u64,
}

impl Ranks {
    /// Moves on to the next row, without branching on its mark.
    #[inline(always)]
    pub fn advance(&mut self, mark: u8) -> Self {
        let same_partition = u64::from(mark != NEW_PARTITION).wrapping_neg();
        self.row_number = (self.row_number & same_partition) + 1;
        self.rank = std::hint::select_unpredictable(mark == 0, self.rank, self.row_number);
        self.dense_rank = (self.dense_rank & same_partition) + u64::from(mark & NEW_GROUP);
        *self
    }

    #[inline(always)]
    pub fn get(self, ranking: Ranking) -> u64 {
        match ranking {
            Ranking::RowNumber => self.row_number,
            Ranking::Rank => self.rank,
            Ranking::DenseRank => self.dense_rank,
        }
    }
}
