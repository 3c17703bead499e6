//! Writes a dataset's rows as Parquet files.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, Decimal128Array, Int32Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::{EnabledStatistics, WriterProperties};

use crate::generator::{DatasetSpec, Generator, ORDINARY_DEPOTS, customer_id, depot_name, route_id};

pub(crate) const BATCH_ROWS: u64 = 4096;
/// A row group is held in memory until it ends: about 3.5 MB of pages.
const ROW_GROUP_ROWS: usize = 122_880;
pub(crate) const CHARGE: DataType = DataType::Decimal128(12, 2);

impl DatasetSpec {
    pub fn schema() -> SchemaRef {
        let columns = [
            ("shipment_id", DataType::Int64),
            ("scanned_at", DataType::Timestamp(TimeUnit::Microsecond, None)),
            ("depot", DataType::Utf8),
            ("route_id", DataType::Int32),
            ("customer_id", DataType::Int64),
            ("weight_g", DataType::Int32),
            ("charge", CHARGE),
        ];
        Arc::new(Schema::new(columns.map(|(name, kind)| Field::new(name, kind, true)).to_vec()))
    }

    /// Writes one of [`DatasetSpec::files`] as Parquet, and gives `out` back.
    pub fn write_file<W: Write + Send>(&self, file: u64, out: W) -> io::Result<W> {
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_max_row_group_row_count(Some(ROW_GROUP_ROWS))
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_offset_index_disabled(true)
            .set_dictionary_enabled(false);
        for column in ["depot", "weight_g", "charge"] {
            properties = properties.set_column_dictionary_enabled(column.into(), true);
        }
        let schema = Self::schema();
        let mut writer = ArrowWriter::try_new(out, schema.clone(), Some(properties.build()))?;
        let generator = Generator::of(self);
        let rows = self.rows_of(file);
        let depots: Vec<String> = (0..=ORDINARY_DEPOTS).map(depot_name).collect();
        for start in rows.clone().step_by(BATCH_ROWS as usize) {
            let columns = columns(&generator, &depots, start..rows.end.min(start + BATCH_ROWS));
            writer.write(&RecordBatch::try_new(schema.clone(), columns).map_err(io::Error::other)?)?;
        }
        Ok(writer.into_inner()?)
    }
}

fn columns(generator: &Generator, depots: &[String], rows: Range<u64>) -> Vec<ArrayRef> {
    let visits: Vec<(u64, u64)> = generator.visits(rows.clone()).collect();
    let shipments = || visits.iter().map(|&(_, shipment)| shipment);
    let depot = |&(leg, shipment): &(u64, u64)| &depots[generator.depot(shipment, leg) as usize];
    let route = |&(leg, shipment): &(u64, u64)| generator.route(shipment, leg).map(route_id);
    let charges = rows.clone().map(|row| generator.charge_cents(row).into());
    vec![
        Arc::new(Int64Array::from_iter_values(shipments().map(|shipment| generator.shipment_id(shipment)))),
        Arc::new(TimestampMicrosecondArray::from_iter_values(rows.map(|row| generator.scanned_at_us(row)))),
        Arc::new(StringArray::from_iter_values(visits.iter().map(depot))),
        Arc::new(visits.iter().map(route).collect::<Int32Array>()),
        Arc::new(Int64Array::from_iter_values(shipments().map(|one| customer_id(generator.customer(one))))),
        Arc::new(Int32Array::from_iter_values(shipments().map(|shipment| generator.weight_g(shipment)))),
        Arc::new(Decimal128Array::from_iter_values(charges).with_data_type(CHARGE)),
    ]
}
