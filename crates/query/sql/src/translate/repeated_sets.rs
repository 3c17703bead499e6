//! Computes a grouping set once however often it is listed, and repeats its rows. Percentiles need that, because they find a
//! group's values by its keys and its set.

use arrow::datatypes::DataType;
use datafusion_common::Result;
use tidewater_expr::ScalarExpr;
use tidewater_expr::relation::GenerateSpec;

use super::Translator;
use crate::algebra::{Aggregate, Definition, Function, Rel, scalars};
use crate::emit::MAX_GROUPING_ARGUMENTS;

impl Translator<'_> {
    pub(super) fn with_repeated_sets(
        &mut self,
        mut aggregate: Aggregate,
        modes: Vec<Definition>,
    ) -> Result<Rel> {
        let mut listed = aggregate.sets.clone();
        listed.sort_unstable();
        let copies = Vec::from_iter(listed.chunk_by(PartialEq::eq));
        let keys = aggregate.keys.len();
        let has_percentile = aggregate.calls.iter().any(|it| matches!(it.function, Function::Percentile(_)));
        if !has_percentile || copies.len() == listed.len() || keys > MAX_GROUPING_ARGUMENTS {
            return self.with_modes(aggregate, modes);
        }
        aggregate.sets = copies.iter().map(|same| same[0].clone()).collect();
        let mut count = scalars::literal(copies[0].len() as i64);
        if copies.len() > 1 {
            let set =
                self.add_number(&mut aggregate, Function::Grouping((0..keys).collect()), "grouping set");
            let branch = |same: &&[Vec<usize>]| {
                let absent = (0..keys).fold(0, |bits, key| bits << 1 | i64::from(!same[0].contains(&key)));
                let is_set =
                    scalars::binary(ScalarExpr::Column(set), scalars::EQUALS, scalars::literal(absent));
                [is_set, scalars::literal(same.len() as i64)]
            };
            count = scalars::case(copies[1..].iter().flat_map(branch).chain([count]).collect());
        }
        let mut groups = self.with_modes(aggregate, modes)?;
        let source = self.plan.define(&mut groups, count, "copies of the grouping set", DataType::Int64);
        let element = GenerateSpec::element_type(&DataType::Int64).expect("a count generates rows");
        let columns = [element, DataType::Int64].map(|it| self.plan.add_column("copy", it));
        Ok(Rel::Generate { input: groups.into(), spec: GenerateSpec { source, is_outer: false }, columns })
    }
}
