//! Turns an exported result into one file of CSV or of lines, as Spark writes them.

use std::error::Error;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::compute::{CastOptions, cast, cast_with_options};
use arrow::datatypes::{DataType, TimeUnit};
use arrow::util::display::FormatOptions;
use bzip2::write::BzEncoder;
use flate2::write::GzEncoder;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use tidewater_datasource::{SUCCESS_MARKER, is_exported_file_name};
use tidewater_sql::{Compression, CsvFormat, TextFormat};
use tidewater_types::Failure;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

pub(super) fn convert(
    parquet: &Path,
    folder: &Path,
    format: &TextFormat,
    zone: &str,
) -> std::result::Result<(), Failure> {
    let write = || -> Result<()> {
        fs::create_dir(folder)?;
        let name = format!(
            "part-00000-{:016x}-c000.{}",
            rand::random::<u64>(),
            if format.csv.is_some() { "csv" } else { "txt" }
        );
        let suffix =
            format.compression.map_or("", |it| if let Compression::Gzip = it { ".gz" } else { ".bz2" });
        let file = File::create(folder.join(name + suffix))?;
        let rows = |out: &mut dyn Write| {
            let mut out = BufWriter::new(out);
            write_rows(parquet, &mut out, format, zone).and_then(|()| Ok(out.flush()?))
        };
        match format.compression {
            None => rows(&mut &file)?,
            Some(Compression::Gzip) => {
                let mut encoder = GzEncoder::new(&file, Default::default());
                rows(&mut encoder).and_then(|()| Ok(encoder.try_finish()?))?;
            }
            Some(Compression::Bzip2) => {
                let mut encoder = BzEncoder::new(&file, Default::default());
                rows(&mut encoder).and_then(|()| Ok(encoder.try_finish()?))?;
            }
        }
        file.sync_all()?;
        File::create(folder.join(SUCCESS_MARKER))?;
        Ok(File::open(folder)?.sync_all()?)
    };
    write().map_err(|error| Failure::data(format!("the result cannot be written as text: {error}")))
}

fn write_rows(parquet: &Path, out: &mut impl Write, format: &TextFormat, zone: &str) -> Result<()> {
    let mut names = fs::read_dir(parquet)?.map(|it| Ok(it?.file_name())).collect::<Result<Vec<_>>>()?;
    names.retain(|name| is_exported_file_name(&name.to_string_lossy()));
    names.sort();
    for (position, name) in names.iter().enumerate() {
        let reader = ParquetRecordBatchReaderBuilder::try_new(File::open(parquet.join(name))?)?;
        if let Some(csv) = format.csv.as_ref().filter(|it| it.has_header && position == 0) {
            write_line(out, csv, reader.schema().fields().iter().map(|it| Some(it.name().as_str())))?;
        }
        for batch in reader.build()? {
            write_batch(out, &batch?, format, zone)?;
        }
    }
    Ok(())
}

fn write_batch(out: &mut impl Write, batch: &RecordBatch, format: &TextFormat, zone: &str) -> Result<()> {
    let Some(csv) = &format.csv else {
        let lines = batch.column(0).as_string_opt::<i32>().filter(|_| batch.num_columns() == 1);
        let mut lines = lines.ok_or("USING text takes one column of strings")?.iter();
        return Ok(lines.try_for_each(|line| writeln!(out, "{}", line.unwrap_or_default()))?);
    };
    let columns = batch.columns().iter().map(|it| texts(it, zone)).collect::<Result<Vec<_>>>()?;
    for row in 0..batch.num_rows() {
        write_line(out, csv, columns.iter().map(|it| it.is_valid(row).then(|| it.value(row))))?;
    }
    Ok(())
}

fn texts(values: &ArrayRef, zone: &str) -> Result<StringArray> {
    const TIME: &str = "%Y-%m-%dT%H:%M:%S%.3f";
    const INSTANT: &str = "%Y-%m-%dT%H:%M:%S%.3f%:z";
    let edited = |texts: ArrayRef, edit: &dyn Fn(&str) -> String| {
        texts.as_string::<i32>().iter().map(|it| it.map(edit)).collect()
    };
    Ok(match values.data_type() {
        DataType::Timestamp(_, own) => {
            let times =
                cast(values, &DataType::Timestamp(TimeUnit::Microsecond, own.as_ref().map(|_| zone.into())))?;
            let format_options = FormatOptions::new()
                .with_timestamp_format(Some(TIME))
                .with_timestamp_tz_format(Some(INSTANT));
            let texts =
                cast_with_options(&times, &DataType::Utf8, &CastOptions { safe: false, format_options })?;
            edited(texts, &|text| text.replace("+00:00", "Z"))
        }
        DataType::Decimal128(_, 7..) => edited(cast(values, &DataType::Utf8)?, &with_exponent),
        other if other.is_nested() || matches!(other, DataType::Binary | DataType::Duration(_)) => {
            return Err(format!("CSV cannot have {}", tidewater_sql::sql_type_name(other)).into());
        }
        _ => tidewater_expr::to_text(values)?.as_string().clone(),
    })
}

/// Java writes a decimal below a millionth like `1.50E-7`.
fn with_exponent(plain: &str) -> String {
    let Some((sign, places)) =
        plain.split_once("0.").filter(|it| matches!(it.0, "" | "-") && it.1.starts_with("000000"))
    else {
        return plain.into();
    };
    let zeros = places.find(|it| it != '0').unwrap_or(places.len() - 1);
    let (first, rest) = places[zeros..].split_at(1);
    format!("{sign}{first}{}{rest}E-{}", if rest.is_empty() { "" } else { "." }, zeros + 1)
}

/// Spark trims each value, escapes a quote with a backslash, and leaves out an empty line.
fn write_line<'a>(
    out: &mut impl Write,
    csv: &CsvFormat,
    values: impl Iterator<Item = Option<&'a str>>,
) -> Result<()> {
    let mut line = String::new();
    for (position, value) in values.enumerate() {
        line.extend((position > 0).then_some(csv.delimiter));
        match value.map(|it| it.trim_matches(|it: char| it <= ' ')) {
            None => line += &csv.null,
            Some("") => line += &csv.empty,
            Some(text)
                if text.contains([csv.delimiter, '"', '\n', '\r'])
                    || position == 0 && text.starts_with('#') =>
            {
                line.extend(["\"", &text.replace('\\', "\\\\").replace('"', "\\\""), "\""]);
            }
            Some(text) => line += text,
        }
    }
    if line.is_empty() { Ok(()) } else { Ok(writeln!(out, "{line}")?) }
}
