//! Fits the columns of a result to a Delta table, or makes a new table's columns from them.

use arrow::datatypes::{DataType, Field, FieldRef, Schema, TimeUnit};
use delta_kernel::KernelResult;
use delta_kernel::engine::arrow_conversion::{TryIntoArrow, TryIntoKernel};
use delta_kernel::schema::StructType;
use tidewater_datasource::{DECLARED_TYPE, StoredAs, StringLength};
use tidewater_export::with_plain_folder_names;
use tidewater_types::Failure;

use super::committer::CountingCommitter;
use super::features::needs_local_times;
use super::write::{DeltaWriter, UpdateKind};
use crate::{LakeLayout, sum_type};

impl DeltaWriter {
    /// Matches a result with the table's columns by name. `partition_by` may be empty if the table exists.
    pub fn layout(&self, result: &Schema, partition_by: &[String]) -> Result<LakeLayout, Failure> {
        let Some(snapshot) = &self.snapshot else { return self.layout_of_new_table(result, partition_by) };
        self.layout_in(&snapshot.schema(), result, partition_by)
    }

    /// `table` has the columns that the existing table has, or is to get.
    pub(super) fn layout_in(
        &self,
        table: &StructType,
        result: &Schema,
        partition_by: &[String],
    ) -> Result<LakeLayout, Failure> {
        let table: Schema =
            table.try_into_arrow().map_err(|error| self.refuse(&format!("cannot be read: {error}")))?;
        let mut fields = Vec::new();
        for field in result.fields() {
            let Some(column) = find_column(&table, field.name()) else {
                if !self.adds_columns {
                    return Err(self.refuse(&format!(
                        "has no column \"{}\". To add it, give --add-columns",
                        field.name()
                    )));
                }
                self.check_column_name(field.name())?;
                let added = self.layout_of_new_table(&Schema::new([field.clone()]), &[])?;
                fields.push(added.schema.field(0).clone());
                continue;
            };
            if !is_convertible(&StoredAs::with_null_types(field), column.data_type()) {
                let name = column.name();
                let wanted = column.data_type();
                let found = field.data_type();
                return Err(
                    self.refuse(&format!(
                        "has \"{name}\" as {wanted}, and the result has {found}. Cast it, or give the option types if \
                         it comes from CSV or JSON"
                    ))
                );
            }
            let padded_length = StringLength::of(field).filter(|it| it.is_padded);
            let column =
                if self.copies_rows { column.as_ref().clone() } else { with_required_parents(column) };
            let field = Field::new(column.name(), column.data_type().clone(), column.is_nullable());
            fields.push(match column.metadata().get(DECLARED_TYPE) {
                None if let Some(length) = padded_length => length.apply_to(field),
                None => sum_type::record(field, sum_type::of(&column)),
                Some(declared) => {
                    StringLength::parse(declared).map(|length| length.apply_to(field)).ok_or_else(|| {
                        self.refuse(&format!(
                            "has \"{}\" as {declared}, which Tidewater cannot enforce",
                            column.name()
                        ))
                    })?
                }
            });
        }
        let count = |column: &&FieldRef| fields.iter().filter(|field| field.name() == column.name()).count();
        if let Some(column) = table.fields().iter().find(|column| count(column) != 1) {
            return Err(self
                .refuse(&format!("has the column \"{}\", which the result must have once", column.name())));
        }
        let partition_by = self.check_partition_by(partition_by)?;
        Ok(LakeLayout { schema: with_plain_folder_names(Schema::new(fields)), partition_by })
    }

    /// Returns the table's partition columns. Any that the user has named must be those.
    pub fn check_partition_by(&self, partition_by: &[String]) -> Result<Vec<String>, Failure> {
        let Some(snapshot) = &self.snapshot else { return Ok(partition_by.into()) };
        let existing = snapshot.table_configuration().logical_partition_columns().to_vec();
        if !partition_by.is_empty()
            && !partition_by
                .iter()
                .map(|it| it.to_lowercase())
                .eq(existing.iter().map(|it| it.to_lowercase()))
        {
            let advice = match (self.removes_files, existing.is_empty()) {
                (false, _) => "so leave out --partition-by".into(),
                (true, has_none) => format!(
                    "so --replace-partitions {}. To replace only some rows, use INSERT OVERWRITE … PARTITION ({} = …)",
                    if has_none { "has none to replace" } else { "would replace those partitions whole" },
                    partition_by.join(" = …, ")
                ),
            };
            return Err(self.refuse(&format!("is partitioned by ({}), {advice}", existing.join(", "))));
        }
        Ok(existing)
    }

    /// It also serves for the columns that an existing table gains.
    pub(super) fn layout_of_new_table(
        &self,
        result: &Schema,
        partition_by: &[String],
    ) -> Result<LakeLayout, Failure> {
        for field in result.fields() {
            let (lacking, plain) = match StoredAs::of(field) {
                Some(it @ (StoredAs::Uuid | StoredAs::Bson)) => (it.name(), "BINARY"),
                Some(it @ StoredAs::Json) => (it.name(), "STRING"),
                Some(it @ StoredAs::Duration(_)) => (it.name(), "BIGINT"),
                _ => continue,
            };
            let name = field.name();
            return Err(self.refuse(&format!("has no type for the {lacking} \"{name}\". Cast it to {plain}")));
        }
        let field = |field: &FieldRef| {
            let column = Field::new(field.name(), delta_type(field.data_type()), true);
            match StringLength::of(field) {
                Some(length) => length.apply_to(column),
                None => sum_type::record(column, sum_type::of(field)),
            }
        };
        let schema =
            with_plain_folder_names(Schema::new(result.fields().iter().map(field).collect::<Vec<_>>()));
        let spelled = |name: &String| find_column(&schema, name).map_or(name, |column| column.name()).clone();
        let layout = LakeLayout { partition_by: partition_by.iter().map(spelled).collect(), schema };
        // Without column mapping, other readers reject such names.
        if let Some(field) = result
            .fields()
            .iter()
            .find(|field| field.name().contains([' ', ',', ';', '{', '}', '(', ')', '\n', '\t', '=']))
        {
            return Err(
                self.refuse(&format!("cannot have a column named \"{}\". Rename it with AS", field.name()))
            );
        }
        kernel_schema(&layout.schema).map_err(|error| self.table.failure(error))?;
        if let Some(snapshot) = &self.snapshot {
            self.check_local_time_feature(result)?;
            let kind = UpdateKind { columns: Some(&layout.schema), ..UpdateKind::WRITE };
            self.begin_update(snapshot, kind, &CountingCommitter::dry_run())
                .map(drop)
                .map_err(|error| self.table.failure(error))?;
        }
        Ok(layout)
    }

    /// A table of ours would have had the feature if it had begun with the column. Another's is its owner's decision.
    pub(super) fn check_local_time_feature(&self, columns: &Schema) -> Result<(), Failure> {
        let lacking = self
            .snapshot
            .as_ref()
            .and_then(|snapshot| columns.fields().iter().find(|it| needs_local_times(snapshot, it)));
        match lacking {
            Some(field) if !self.was_created_by_us()? => Err(self.refuse(&format!(
                "lacks the feature timestampNtz, which the local times of \"{}\" need and older readers refuse. Cast \
                 them to TIMESTAMPTZ, or set delta.feature.timestampNtz to supported in Spark",
                field.name()
            ))),
            _ => Ok(()),
        }
    }
}

/// Spark takes a field of a NULL struct for NULL, so a struct with a NOT NULL field cannot be NULL either.
fn with_required_parents(field: &FieldRef) -> Field {
    let DataType::Struct(fields) = field.data_type() else { return field.as_ref().clone() };
    let fields = Vec::from_iter(fields.iter().map(with_required_parents));
    let is_nullable = field.is_nullable() && fields.iter().all(Field::is_nullable);
    field.as_ref().clone().with_data_type(DataType::Struct(fields.into())).with_nullable(is_nullable)
}

pub(super) fn find_column<'a>(schema: &'a Schema, name: &str) -> Option<&'a FieldRef> {
    schema.fields().iter().find(|field| field.name().to_lowercase() == name.to_lowercase())
}

/// Returns the type in which a new table stores a column. Delta has no unsigned integers, and only microseconds.
pub(crate) fn delta_type(result: &DataType) -> DataType {
    match result {
        DataType::UInt8 => DataType::Int16,
        DataType::UInt16 => DataType::Int32,
        DataType::UInt32 => DataType::Int64,
        DataType::UInt64 => DataType::Decimal128(20, 0),
        DataType::Float16 => DataType::Float32,
        DataType::Date64 => DataType::Date32,
        DataType::Timestamp(_, zone) => {
            DataType::Timestamp(TimeUnit::Microsecond, zone.as_ref().map(|_| "UTC".into()))
        }
        DataType::FixedSizeBinary(_) => DataType::Binary,
        DataType::Null => DataType::Utf8,
        DataType::List(_) | DataType::Map(..) | DataType::Struct(_) => {
            tidewater_nested::map_leaves(result, &delta_type)
        }
        other => other.clone(),
    }
}

/// Whether the two types hold the same kind of value. Each value is checked when it is converted.
fn is_convertible(from: &DataType, to: &DataType) -> bool {
    if from.is_nested() {
        return tidewater_nested::fits(from, to, &is_convertible);
    }
    let are_timestamps = matches!((from, to), (DataType::Timestamp(..), DataType::Timestamp(..)));
    delta_type(from) == *to
        || *from == DataType::Null
        || are_timestamps
        || from.is_numeric() && to.is_numeric()
}

pub(super) fn kernel_schema(schema: &Schema) -> KernelResult<StructType> {
    let as_in_spark = |field: &FieldRef| match StringLength::of(field) {
        Some(length) => {
            field.as_ref().clone().with_metadata([(DECLARED_TYPE, length.to_string().to_lowercase())]).into()
        }
        None => field.clone(),
    };
    Ok((&Schema::new(Vec::from_iter(schema.fields().iter().map(as_in_spark)))).try_into_kernel()?)
}
