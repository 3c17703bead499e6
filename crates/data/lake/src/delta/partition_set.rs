//! Compares the partitions of a Delta table, whose values each writer spells in its own way.

use std::collections::{BTreeSet, HashMap};

use delta_kernel::schema::StructField;
use delta_kernel::snapshot::SnapshotRef;
use delta_kernel::{KernelError, KernelResult};
use tidewater_datasource::StringLength;

use super::{DataFile, DeltaCommit};
use crate::LakeLayout;

/// The partition values of a file in the log, by column. NULLs are left out.
type LoggedValues = HashMap<String, String>;

/// A partition column, with the length that the table or else the result declares.
type Column = (StructField, Option<StringLength>);

pub(super) struct PartitionSet {
    columns: Vec<Column>,
    keys: BTreeSet<String>,
}

impl PartitionSet {
    pub fn new(snapshot: &SnapshotRef, layout: &LakeLayout) -> Self {
        let schema = snapshot.schema();
        let length = |name| layout.schema.field_with_name(name).ok().and_then(StringLength::of);
        let columns = layout
            .partition_by
            .iter()
            .filter_map(|name| Some((schema.field(name)?.clone(), length(name))))
            .collect();
        Self { columns, keys: BTreeSet::new() }
    }

    /// The partitions that the commit has files for.
    pub fn of_commit(snapshot: &SnapshotRef, commit: &DeltaCommit) -> KernelResult<Self> {
        let mut set = Self::new(snapshot, commit.layout);
        set.keys = commit.files.iter().map(|file| set.key_of_file(file)).collect::<KernelResult<_>>()?;
        Ok(set)
    }

    pub fn contains(&self, values: &LoggedValues) -> KernelResult<bool> {
        Ok(self.keys.contains(&self.key_of(values)?))
    }

    fn key_of(&self, values: &LoggedValues) -> KernelResult<String> {
        partition_key(&self.columns, self.columns.iter().map(|(column, _)| values.get(column.name())))
    }

    fn key_of_file(&self, file: &DataFile) -> KernelResult<String> {
        partition_key(&self.columns, file.partition.iter().map(Option::as_ref))
    }
}

/// Returns a form of a partition's values that does not depend on how their writer spelled them.
fn partition_key<'a>(
    columns: &[Column],
    values: impl Iterator<Item = Option<&'a String>>,
) -> KernelResult<String> {
    let parse = |((column, length), value): (&Column, Option<&String>)| {
        let primitive = column.data_type().as_primitive_opt();
        let primitive =
            primitive.ok_or_else(|| KernelError::generic("a partition column has a nested type"))?;
        let text = value.map_or("", String::as_str);
        // Not every writer pads the values of a `CHAR`.
        match *length {
            Some(StringLength { characters, is_padded: true }) if !text.is_empty() => {
                let padding = characters.saturating_sub(text.chars().count());
                primitive.parse_scalar(&(text.to_owned() + &" ".repeat(padding)))
            }
            _ => primitive.parse_scalar(text),
        }
    };
    Ok(format!("{:?}", columns.iter().zip(values).map(parse).collect::<KernelResult<Vec<_>>>()?))
}
