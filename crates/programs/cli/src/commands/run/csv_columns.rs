//! Finds the columns that Spark gives to CSV files. The reader's own inference has other rules, such as decimals for fractions.

use std::collections::BTreeSet;
use std::error::Error;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use tidewater_client::CsvSource;
use tidewater_types::Failure;

/// A value that Spark might take for a time or a decimal, by rules that are not copied here.
const DOUBTFUL: &str = "?";

/// Returns each column's name and type. Like Spark, it reads all the files to infer types.
pub fn of(source: &CsvSource) -> Result<Vec<(String, String)>, Failure> {
    let failure = |why| {
        Failure::invalid(format!(
            "{}: {why}. Declare the columns, as in (id INT, name STRING) USING csv",
            source.location
        ))
    };
    infer(source).map_err(failure)
}

fn infer(source: &CsvSource) -> Result<Vec<(String, String)>, Box<dyn Error>> {
    let mut columns: Vec<(String, BTreeSet<&str>)> = Vec::new();
    for path in files_in(Path::new(&source.location))? {
        if tidewater_datasource::is_left_out(&path.to_string_lossy(), path.metadata()?.len())
            && path != Path::new(&source.location)
        {
            continue;
        }
        let file: Box<dyn Read> = match path.extension().is_some_and(|it| it == "gz") {
            true => Box::new(flate2::read::MultiGzDecoder::new(File::open(&path)?)),
            false => Box::new(File::open(&path)?),
        };
        // Spark starts at the first line that is not blank.
        let (mut file, mut line) = (BufReader::new(file), Vec::new());
        while file.read_until(b'\n', &mut line)? > 0 && line.trim_ascii().is_empty() {
            line.clear();
        }
        let mut builder = csv::ReaderBuilder::new();
        builder.delimiter(source.delimiter as u8).escape(Some(b'\\')).has_headers(source.has_header);
        let mut reader = builder.from_reader(line.as_slice().chain(file));
        let name = |(at, name): (usize, &str)| {
            if source.has_header && !name.is_empty() { name.into() } else { format!("_c{at}") }
        };
        let names: Vec<String> = reader.headers()?.iter().enumerate().map(name).collect();
        if columns.is_empty() {
            columns.extend(names.into_iter().map(|name| (name, BTreeSet::new())));
        } else if !names.is_empty()
            && !names.iter().map(|it| it.to_lowercase()).eq(columns.iter().map(|it| it.0.to_lowercase()))
        {
            // Spark reads every file by position, under the names of whichever it happens to read first.
            return Err(format!(
                "{} has other columns than the files before it, or another order",
                path.display()
            )
            .into());
        }
        for record in reader.records().take_while(|_| source.infers_types) {
            let record = record?;
            let values = columns.iter_mut().zip(&record).filter(|it| !it.1.is_empty() && it.1 != source.null);
            values.for_each(|((_, types), value)| _ = types.insert(type_of(value)));
        }
    }
    if columns.is_empty()
        || BTreeSet::from_iter(columns.iter().map(|it| it.0.to_lowercase())).len() < columns.len()
    {
        return Err("it has no columns, or two of one name".into());
    }
    let typed = |(name, types): (String, BTreeSet<&str>)| match common_type(&types) {
        Some(data_type) => Ok((name, data_type.into())),
        None => Err(format!("the type that Spark would infer for \"{name}\" is not known").into()),
    };
    columns.into_iter().map(typed).collect()
}

fn files_in(path: &Path) -> std::io::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.into()]);
    }
    let mut entries = path.read_dir()?.collect::<Result<Vec<_>, _>>()?;
    entries.retain(|it| !it.file_name().to_string_lossy().starts_with(['.', '_']));
    Ok(BTreeSet::from_iter(entries.iter().map(|it| it.path())).into_iter().collect())
}

fn type_of(value: &str) -> &'static str {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
    let (significand, exponent) = value.split_once("E-").unwrap_or((value, "0"));
    let fraction = significand.strip_prefix('-').unwrap_or(significand).split_once('.');
    let start = value.trim().trim_start_matches(['+', '-', '.', 'T']);
    let may_be_parsed =
        value.contains(':') || value.trim().chars().all(|it| "0123456789+-.,eEdDfFTZ ".contains(it));
    match value.parse::<i64>() {
        Ok(number) if i32::try_from(number).is_ok() => "INT",
        Ok(_) => "BIGINT",
        _ if fraction.is_some_and(|it| is_digits(it.0) && is_digits(it.1)) && is_digits(exponent) => "DOUBLE",
        _ if value.parse::<chrono::NaiveDate>().is_ok_and(|it| it.to_string() == value) => "DATE",
        _ if value.eq_ignore_ascii_case("true") || value.eq_ignore_ascii_case("false") => "BOOLEAN",
        _ if start.starts_with(|it: char| it.is_numeric()) && may_be_parsed
            || start.parse::<f64>().is_ok() =>
        {
            DOUBTFUL
        }
        _ => "STRING",
    }
}

fn common_type<'a>(types: &BTreeSet<&'a str>) -> Option<&'a str> {
    let numbers = ["DOUBLE", "BIGINT", "INT"];
    match types.len() {
        _ if types.is_empty() || types.contains("STRING") => Some("STRING"),
        _ if types.iter().all(|it| numbers.contains(it)) => numbers.into_iter().find(|it| types.contains(it)),
        1 => types.first().copied().filter(|it| *it != DOUBTFUL),
        _ => None,
    }
}
