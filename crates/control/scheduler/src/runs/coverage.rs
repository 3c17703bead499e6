//! What runs cover. It follows from the batches, which never change once closed, so it is not stored for each run.

use tidewater_types::{Coverage, Fragment, StageKind};

use crate::graph::TaskGraph;
use crate::ids::TaskId;
use crate::work;

pub fn of_task(graph: &TaskGraph, task: TaskId) -> Coverage {
    let stage = &graph[task.stage];
    match stage.node().kind {
        _ if task.is_fragment() && !graph.fragments().is_second_step(task) => {
            of_inputs(graph, &Vec::from_iter(graph.direct_inputs(task)))
        }
        StageKind::Map => Coverage::one(task.index),
        StageKind::Reduce { .. } => Coverage::all(stage.node().pieces),
        StageKind::Merge { .. } => {
            let mut pieces = Vec::new();
            gather_pieces(graph, task, &mut pieces);
            work::count(pieces.len() * work::TREE_OPERATION);
            Coverage::from_pieces(pieces).expect("a task joins one batch")
        }
    }
}

/// Returns what the runs of some inputs of one batch cover together.
pub fn of_inputs(graph: &TaskGraph, inputs: &[TaskId]) -> Coverage {
    work::count(inputs.len() * work::TREE_OPERATION);
    if inputs.iter().all(|input| !input.is_fragment() && !graph[input.stage].is_merge()) {
        let pieces = inputs.iter().map(|&input| graph.input_number(input));
        return Coverage::from_pieces(pieces.collect()).expect("a batch's inputs are disjoint");
    }
    let output_coverage = |&input: &TaskId| match graph.fragments().describe(input) {
        Some(Fragment::Reduce(partitioning, buckets)) => {
            Coverage::partial(graph.input_number(input), partitioning, buckets)
        }
        _ if graph[input.stage].is_merge() => of_task(graph, input),
        _ => Coverage::one(graph.input_number(input)),
    };
    let inputs: Vec<Coverage> = inputs.iter().map(output_coverage).collect();
    Coverage::disjoint_union(&inputs).expect("a batch's inputs are disjoint")
}

fn gather_pieces(graph: &TaskGraph, merge: TaskId, pieces: &mut Vec<u32>) {
    match graph.level_before(merge.stage).is_some() {
        true => graph.inputs(merge).for_each(|input| gather_pieces(graph, input, pieces)),
        false => pieces.extend(graph.inputs(merge).map(|input| graph.input_number(input))),
    }
}
