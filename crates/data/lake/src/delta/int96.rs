//! Reads the INT96 timestamps of a checkpoint as microseconds.
//!
//! Spark stores parsed statistics and partition values so. The kernel's default engine reads them as nanoseconds, which wrap
//! around outside the years 1677 to 2262.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, Schema, TimeUnit};
use delta_kernel::engine::arrow_conversion::TryIntoArrow;
use delta_kernel::engine::arrow_utils::{fixup_parquet_read, parquet_read_plan};
use delta_kernel::schema::SchemaRef;
use delta_kernel::{
    EngineData, FileDataReadResultIterator, FileMeta, FileSize, KernelError, KernelResult,
    KernelResultIteratorStatic, ParquetFooter, ParquetHandler, PredicateRef,
};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use url::Url;

pub(super) struct MicrosecondReader(pub Arc<dyn delta_kernel::Engine>);

impl MicrosecondReader {
    fn read(&self, file: &FileMeta, wanted: SchemaRef) -> KernelResult<FileDataReadResultIterator> {
        let location = file.location.to_string();
        let bytes = self.0.storage_handler().read_files(vec![(file.location.clone(), None)])?.next();
        let bytes = bytes.ok_or_else(|| KernelError::file_not_found(&location))??;
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        let footer = ArrowReaderMetadata::load(&bytes, options.clone())?;
        let schema = Schema::new(Vec::from_iter(footer.schema().fields().iter().map(in_microseconds)));
        let footer =
            ArrowReaderMetadata::try_new(footer.metadata().clone(), options.with_schema(schema.into()))?;
        let (order, mask) = parquet_read_plan(&wanted, &footer)?;
        let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(bytes, footer);
        let batches = reader.with_projection(mask.unwrap_or(ProjectionMask::all())).build()?;
        Ok(Box::new(batches.map(move |batch| {
            Ok(Box::new(fixup_parquet_read(batch?, &order, None, Some(&location), Some(&wanted))?) as _)
        })))
    }
}

/// Delta has no nanoseconds, so only an INT96 is read as such.
fn in_microseconds(field: &FieldRef) -> FieldRef {
    let data_type = match field.data_type() {
        DataType::Timestamp(TimeUnit::Nanosecond, None) => DataType::Timestamp(TimeUnit::Microsecond, None),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(in_microseconds).collect()),
        _ => return field.clone(),
    };
    field.as_ref().clone().with_data_type(data_type).into()
}

impl ParquetHandler for MicrosecondReader {
    fn read_parquet_files(
        &self,
        files: &[FileMeta],
        wanted: SchemaRef,
        predicate: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        let columns: Schema = wanted.as_ref().try_into_arrow()?;
        if !columns.flattened_fields().iter().any(|it| matches!(it.data_type(), DataType::Timestamp(..))) {
            return self.0.parquet_handler().read_parquet_files(files, wanted, predicate);
        }
        let reader = Self(self.0.clone());
        Ok(Box::new(Vec::from(files).into_iter().flat_map(move |file| {
            reader.read(&file, wanted.clone()).unwrap_or_else(|error| Box::new(std::iter::once(Err(error))))
        })))
    }

    fn write_parquet_file(
        &self,
        location: Url,
        data: KernelResultIteratorStatic<Box<dyn EngineData>>,
    ) -> KernelResult<FileSize> {
        self.0.parquet_handler().write_parquet_file(location, data)
    }

    fn read_parquet_footer(&self, file: &FileMeta) -> KernelResult<ParquetFooter> {
        self.0.parquet_handler().read_parquet_footer(file)
    }
}
