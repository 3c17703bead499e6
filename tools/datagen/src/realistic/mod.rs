//! A second kind of scans, which is as irregular as real ones, with their shipments and depots.
//!
//! These scans come in bursts, are sent twice, arrive late, have string ids, outliers and hot NULLs, and sit in wide
//! files with large row groups. They have every column of the regular scans, so the same rollup runs on them. They
//! have no reference answer of their own: compare with another engine's.

mod model;

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, Date32Array, Decimal128Array, Int32Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;

use self::model::{DAY_US, Model, Scan, Stream};
use crate::files::{BATCH_ROWS, CHARGE};
use crate::generator::{DatasetSpec, ORDINARY_DEPOTS, customer_id, depot_name, route_id};

/// Each service, with the hours that it promises. Repeats make a service more common.
const SERVICES: [(&str, i64); 6] =
    [("GROUND", 72), ("GROUND", 72), ("GROUND", 72), ("ECONOMY", 120), ("EXPRESS", 60), ("PRIORITY", 48)];
const REGIONS: [(&str, &str); 5] = [
    ("SOUTH", "America/Chicago"),
    ("NORTHEAST", "America/New_York"),
    ("MIDWEST", "America/Chicago"),
    ("MOUNTAIN", "America/Denver"),
    ("PACIFIC", "America/Los_Angeles"),
];

/// A table of the realistic dataset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RealisticTable {
    Scans,
    Shipments,
    Depots,
}

type Columns = Vec<(&'static str, ArrayRef)>;

impl RealisticTable {
    pub const ALL: [Self; 3] = [Self::Scans, Self::Shipments, Self::Depots];

    pub fn name(self) -> &'static str {
        match self {
            Self::Scans => "scans",
            Self::Shipments => "shipments",
            Self::Depots => "depots",
        }
    }

    pub fn files(self, dataset: &DatasetSpec) -> u64 {
        self.layout(dataset).files()
    }

    /// Writes one of [`RealisticTable::files`], and gives `out` back. Like most writers, it uses dictionaries, page
    /// indexes and row groups of a million rows.
    pub fn write_file<W: Write + Send>(self, dataset: &DatasetSpec, file: u64, out: W) -> io::Result<W> {
        let model = Model::of(dataset);
        let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
        let mut writer = ArrowWriter::try_new(out, self.batch(&model, 0..0)?.schema(), Some(properties))?;
        let rows = self.layout(dataset).rows_of(file);
        for start in rows.clone().step_by(BATCH_ROWS as usize) {
            writer.write(&self.batch(&model, start..rows.end.min(start + BATCH_ROWS))?)?;
        }
        Ok(writer.into_inner()?)
    }

    fn layout(self, dataset: &DatasetSpec) -> DatasetSpec {
        let rows = match self {
            Self::Scans => dataset.rows,
            Self::Shipments => Model::of(dataset).shipments,
            Self::Depots => u64::from(ORDINARY_DEPOTS) + 1,
        };
        DatasetSpec { rows, ..*dataset }
    }

    fn batch(self, model: &Model, rows: Range<u64>) -> io::Result<RecordBatch> {
        let columns = match self {
            Self::Scans => scans(model, rows),
            Self::Shipments => shipments(model, rows),
            Self::Depots => depots(rows),
        };
        RecordBatch::try_from_iter_with_nullable(
            columns.into_iter().map(|(name, column)| (name, column, true)),
        )
        .map_err(io::Error::other)
    }
}

fn scans(model: &Model, rows: Range<u64>) -> Columns {
    let scans: Vec<Scan> = rows.map(|row| model.scan(row)).collect();
    let scans = || scans.iter();
    let payload = |scan: &Scan| {
        let device = model.below(Stream::Device, !scan.id, 6_000);
        let firmware = scan.scanner % 7;
        format!(
            r#"{{"firmware":"4.{firmware}","battery":{},"signal_dbm":-{}}}"#,
            device % 100,
            40 + device / 100
        )
    };
    let charges = Decimal128Array::from_iter_values(scans().map(|scan| scan.charge_cents.into()));
    let days = Date32Array::from_iter_values(scans().map(|scan| (scan.scanned_at_us / DAY_US) as i32));
    let tracking: StringArray =
        scans().map(|scan| scan.shipment_id.map(|id| format!("1Z{id:016}"))).collect();
    vec![
        ("scan_id", integers(scans().map(|scan| scan.id as i64))),
        ("shipment_id", Arc::new(scans().map(|scan| scan.shipment_id).collect::<Int64Array>())),
        ("depot", strings(scans().map(|scan| depot_name(scan.depot)))),
        ("route_id", Arc::new(scans().map(|scan| scan.route.map(route_id)).collect::<Int32Array>())),
        ("event", strings(scans().map(|scan| scan.event))),
        ("scanner_id", strings(scans().map(|scan| format!("SC-{:04}-{:04}", scan.depot, scan.scanner)))),
        ("scanned_at", timestamps(scans().map(|scan| scan.scanned_at_us))),
        ("received_at", timestamps(scans().map(|scan| scan.received_at_us))),
        ("weight_g", Arc::new(scans().map(|scan| scan.weight_g).collect::<Int32Array>())),
        ("charge", Arc::new(charges.with_data_type(CHARGE))),
        ("payload", strings(scans().map(payload))),
        ("day", Arc::new(days)),
        ("customer_id", Arc::new(scans().map(|scan| scan.customer.map(customer_id)).collect::<Int64Array>())),
        ("tracking", Arc::new(tracking)),
    ]
}

fn shipments(model: &Model, rows: Range<u64>) -> Columns {
    let rows = || rows.clone();
    let service = |row| SERVICES[model.below(Stream::Service, row, SERVICES.len() as u64) as usize];
    let hour_us = DAY_US / 24;
    let recipient = |row| format!("Recipient {}", model.below(Stream::Recipient, row, model.shipments));
    vec![
        ("shipment_id", integers(rows().map(|row| model.shipment_id(row)))),
        ("customer_id", integers(rows().map(|row| customer_id(model.customer(row))))),
        ("service", strings(rows().map(|row| service(row).0))),
        ("recipient", strings(rows().map(recipient))),
        (
            "dest_zip",
            strings(rows().map(|row| format!("{:05}", 501 + 3 * model.below(Stream::Zip, row, 33_000)))),
        ),
        (
            "promised_at",
            timestamps(rows().map(|row| (model.shipped_at_us(row) / hour_us + service(row).1) * hour_us)),
        ),
    ]
}

fn depots(rows: Range<u64>) -> Columns {
    let regions = || rows.clone().map(|row| REGIONS[row as usize % REGIONS.len()]);
    vec![
        ("depot", strings(rows.clone().map(|row| depot_name(row as u32)))),
        ("region", strings(regions().map(|(region, _)| region))),
        ("tz", strings(regions().map(|(_, zone)| zone))),
    ]
}

fn integers(values: impl Iterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

fn strings(values: impl Iterator<Item = impl AsRef<str>>) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(values))
}

fn timestamps(values_us: impl Iterator<Item = i64>) -> ArrayRef {
    Arc::new(TimestampMicrosecondArray::from_iter_values(values_us))
}
