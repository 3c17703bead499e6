//! Lists the removed files that a snapshot's log still records.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, AsArray};
use delta_kernel::engine::arrow_data::EngineDataArrowExt;
use delta_kernel::schema::{DataType, MapType, StructField, StructType};
use delta_kernel::{KernelResult, Snapshot};

use super::engine::DeltaEngine;

pub(super) struct Removal {
    pub path: String,
    pub partition_values: HashMap<String, String>,
}

impl DeltaEngine {
    pub(super) fn removals(&self, snapshot: &Snapshot) -> KernelResult<Vec<Removal>> {
        let action = StructType::try_new([
            StructField::nullable("path", DataType::STRING),
            StructField::nullable("partitionValues", MapType::new(DataType::STRING, DataType::STRING, true)),
        ])?;
        let schema = Arc::new(StructType::try_new([StructField::nullable("remove", action)])?);
        let mut found = Vec::new();
        for batch in snapshot.log_segment().read_actions(&*self.engine, schema)? {
            let batch = batch?.actions.try_into_record_batch()?;
            let removals = batch.column(0).as_struct();
            for (row, path) in removals.column(0).as_string::<i32>().iter().enumerate() {
                let Some(path) = path.filter(|_| removals.is_valid(row)) else { continue };
                let entries = removals.column(1).as_map().value(row);
                let [keys, values] = [0, 1].map(|column| entries.column(column).as_string::<i32>());
                let pairs =
                    keys.iter().zip(values).filter_map(|(key, value)| Some((key?.into(), value?.into())));
                found.push(Removal { path: path.into(), partition_values: pairs.collect() });
            }
        }
        Ok(found)
    }
}
