//! One numbering for the splits of all of a job's inputs.

use std::ops::Range;

use crate::input::{InputFile, InputSplits, JobInput, Split};

/// The splits of each input in turn. Every method must be given the inputs that [`JobSplits::new`] was given.
#[derive(Clone, Debug)]
pub struct JobSplits {
    /// Each input's splits, with the job's number for the first of them.
    inputs: Vec<(u32, InputSplits)>,
    count: u32,
}

impl JobSplits {
    pub fn new(inputs: &[JobInput]) -> Self {
        let mut count = 0u32;
        let number = |input| {
            let splits = InputSplits::new(input);
            let first = count;
            count = count.saturating_add(splits.count());
            (first, splits)
        };
        Self { inputs: inputs.iter().map(number).collect(), count }
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    /// Returns the splits of some consecutive inputs.
    pub fn of_inputs(&self, own: Range<usize>) -> Range<u32> {
        let first_of = |input: usize| self.inputs.get(input).map_or(self.count, |&(first, _)| first);
        first_of(own.start)..first_of(own.end)
    }

    /// Yields the first split and the first file of each group of files, for the inputs that make up the splits `own`.
    pub fn starts(
        &self,
        inputs: &[JobInput],
        own: Range<u32>,
    ) -> impl Iterator<Item = (u32, Option<InputFile>)> {
        let inputs = self.inputs.iter().zip(inputs).filter(move |((first, _), _)| own.contains(first));
        inputs.flat_map(|((first, splits), input)| {
            splits.starts(input).map(|(split, file)| (first.saturating_add(split), file))
        })
    }

    /// Returns the position of a split's input, and the slices of that input's files.
    pub fn get(&self, inputs: &[JobInput], split: u32) -> (usize, Split) {
        let position = self.inputs.partition_point(|&(first, _)| first <= split) - 1;
        let (first, splits) = &self.inputs[position];
        (position, splits.get(&inputs[position], split - first))
    }
}
