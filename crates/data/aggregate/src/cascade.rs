//! Combines coarser grouping sets from the output of finer ones, as in the *smallest parent* method for a CUBE (Gray et
//! al., 1997).
//!
//! A set's *parent* has all of its keys and more. Input rows go only to the sets without a parent. Whatever a parent's
//! table emits is also added to its children, so a child sees a record for each of the parent's groups, and not for each
//! row. If the parent combines nothing, its children see as many records as they would without it.
//!
//! Each task chooses its own parents. That changes how much is combined, and no record's route.

use std::cmp::Reverse;

use tidewater_types::TaskError;

use crate::{BatchSink, ColumnarBatch, Combiner, Grouping, RecordKind, RecordKindId, hash_vectors};

/// Each generation has a combiner with a fixed share of the memory, so they are few.
const MAX_DEPTH: usize = 3;
/// Choosing parents takes quadratic time.
const MAX_SETS: usize = 256;
/// The keys' cardinalities are judged from this many rows.
const TRIAL_ROWS: usize = 1024;
/// The sets with parents get this fraction of the memory.
const DERIVED_MEMORY_DIVISOR: usize = 3;

/// Which sets are derived from which.
pub struct SetTree {
    depths: Vec<usize>,
    /// For each set, its children, each with the positions of its key's vectors among the parent's.
    children: Vec<Vec<(usize, Vec<usize>)>>,
}

impl SetTree {
    /// `rows` start with the vectors of every key. Returns `None` if no set has a parent.
    pub fn choose(grouping: &Grouping, rows: &ColumnarBatch) -> Option<Self> {
        if !(2..=MAX_SETS).contains(&grouping.sets()) {
            return None;
        }
        let vectors =
            Vec::from_iter((0..grouping.sets()).map(|set| Vec::from_iter(grouping.vectors_of_set(set))));
        let trial = rows.slice(0, rows.rows.min(TRIAL_ROWS));
        let mut tree = Self { depths: vec![0; vectors.len()], children: vec![Vec::new(); vectors.len()] };
        let mut groups = vec![None; vectors.len()];
        let mut finest_first = Vec::from_iter(grouping.aggregated_sets());
        finest_first.sort_by_key(|&set| Reverse(vectors[set].len()));
        for (at, &set) in finest_first.iter().enumerate() {
            let as_child_of = |&parent: &usize| {
                let position = |vector| vectors[parent].iter().position(|it| it == vector);
                let positions = vectors[set].iter().map(position).collect::<Option<Vec<_>>>()?;
                (tree.depths[parent] < MAX_DEPTH).then_some((parent, positions))
            };
            let size = |(parent, _): &(usize, _)| {
                let groups = groups[*parent].get_or_insert_with(|| count_groups(grouping, *parent, &trial));
                (*groups, vectors[*parent].len())
            };
            if let Some((parent, positions)) =
                finest_first[..at].iter().filter_map(as_child_of).min_by_key(size)
            {
                tree.depths[set] = tree.depths[parent] + 1;
                tree.children[parent].push((set, positions));
            }
        }
        tree.depths.iter().any(|&depth| depth > 0).then_some(tree)
    }
}

fn count_groups(grouping: &Grouping, set: usize, rows: &ColumnarBatch) -> usize {
    let mut hashes = Vec::new();
    hash_vectors(&grouping.key_of(set, &rows.vectors), rows.rows, 0, &mut hashes);
    hashes.sort_unstable();
    hashes.dedup();
    hashes.len()
}

/// A [`Combiner`] for partials and pairs, which can derive some sets' records from those of others.
pub struct CascadingCombiner<'a> {
    grouping: &'a Grouping,
    tree: Option<SetTree>,
    /// One for each depth of the tree.
    combiners: Vec<Combiner>,
}

impl<'a> CascadingCombiner<'a> {
    pub fn new(grouping: &'a Grouping, combiner: Combiner) -> Self {
        Self { grouping, tree: None, combiners: vec![combiner] }
    }

    /// Derives sets from now on. No record may have been added yet.
    pub fn derive(&mut self, tree: SetTree) {
        assert!(self.tree.is_none(), "the tree is chosen once");
        let depth = tree.depths.iter().copied().max().unwrap_or(0);
        let bytes = self.combiners[0].memory() / DERIVED_MEMORY_DIVISOR / depth;
        let derived = Vec::from_iter((0..depth).map(|_| self.combiners[0].split_off(bytes)));
        self.combiners.extend(derived);
        self.tree = Some(tree);
    }

    /// Adds records to their own set alone.
    pub fn add(&mut self, id: RecordKindId, batch: &ColumnarBatch, emit: BatchSink) -> Result<(), TaskError> {
        // The last combiner has no parents in it, so nothing is derived from what it emits.
        let depth = match (&self.tree, set_of(self.grouping.kind(id))) {
            (Some(tree), set) if tree.children[set].is_empty() => tree.depths[set],
            _ => self.combiners.len() - 1,
        };
        self.add_at(depth, id, batch, emit)
    }

    /// Whether a set gets its records from its parent.
    pub fn is_derived(&self, set: usize) -> bool {
        self.tree.as_ref().is_some_and(|tree| tree.depths[set] > 0)
    }

    /// Adds records to a set that is not derived, and to all that descend from it.
    pub fn add_with_descendants(
        &mut self,
        id: RecordKindId,
        batch: &ColumnarBatch,
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        self.add_at(0, id, batch, emit)
    }

    fn add_at(
        &mut self,
        depth: usize,
        id: RecordKindId,
        batch: &ColumnarBatch,
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        let (combiner, mut next) = self.generation(depth);
        combiner.add(id, batch, &mut |id, batch| next.pass_on(id, batch, emit))
    }

    pub fn flush(&mut self, emit: BatchSink) -> Result<(), TaskError> {
        (0..self.combiners.len()).try_for_each(|depth| {
            let (combiner, mut next) = self.generation(depth);
            combiner.flush(&mut |id, batch| next.pass_on(id, batch, emit))
        })
    }

    fn generation(&mut self, depth: usize) -> (&mut Combiner, Descendants<'_>) {
        let (combiner, combiners) = self.combiners[depth..].split_first_mut().expect("one for each depth");
        (combiner, Descendants { grouping: self.grouping, tree: self.tree.as_ref(), combiners })
    }
}

/// The combiners after one that emits records.
struct Descendants<'a> {
    grouping: &'a Grouping,
    tree: Option<&'a SetTree>,
    combiners: &'a mut [Combiner],
}

impl Descendants<'_> {
    fn pass_on(&mut self, id: RecordKindId, batch: ColumnarBatch, emit: BatchSink) -> Result<(), TaskError> {
        let (Some(tree), Some((combiner, combiners))) = (self.tree, self.combiners.split_first_mut()) else {
            return emit(id, batch);
        };
        let grouping = self.grouping;
        let kind = grouping.kind(id);
        let mut next = Descendants { grouping, tree: Some(tree), combiners };
        let (key, rest) = batch.vectors.split_at(grouping.key_vectors_of(set_of(kind)));
        for &(set, ref positions) in &tree.children[set_of(kind)] {
            let vectors = positions.iter().map(|&at| &key[at]).chain(rest).cloned().collect();
            let child = match kind {
                RecordKind::Pairs { column, .. } => RecordKind::Pairs { column, set },
                _ => RecordKind::Partials { set },
            };
            let records = ColumnarBatch { rows: batch.rows, vectors };
            combiner.add(grouping.id(child), &records, &mut |id, batch| next.pass_on(id, batch, emit))?;
        }
        emit(id, batch)
    }
}

fn set_of(kind: RecordKind) -> usize {
    let (RecordKind::Partials { set } | RecordKind::Pairs { set, .. }) = kind else {
        unreachable!("rows are not combined")
    };
    set
}
