//! An explicit list of files with their partition values, as a JSON document. Another engine, such as Spark, writes
//! one to pass on the files that it has selected. `docs/guide/input.md` describes the format.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use arrow::datatypes::Field;
use bytes::Bytes;
use serde::Deserialize;
use serde_json::Value;
use tidewater_s3::{S3Error, S3Object, S3Url};
use tidewater_types::format::encode_oldest;
use tidewater_types::{ByteCount, Failure, FileLocation, InputFile, InputFormat};
use xxhash_rust::xxh3::xxh3_64;

use super::folder::unreadable;
use super::{local, names};
use crate::AllowedPaths;
use crate::file_stamp::ListingTime;
use crate::parallel::{THREADS, parallel_map, parallel_map_with};
use crate::partition_columns::encode_partition_values;
use crate::spec::parse_type;

pub(super) struct ExplicitList {
    pub format: InputFormat,
    pub files: Vec<InputFile>,
    pub columns: Option<Vec<Field>>,
    pub partition_columns: Vec<Field>,
    pub declaration_digest: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    format: Option<String>,
    columns: Option<Vec<ColumnEntry>>,
    #[serde(default)]
    partition_columns: Vec<ColumnEntry>,
    files: Vec<FileEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ColumnEntry {
    name: String,
    #[serde(rename = "type")]
    type_name: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FileEntry {
    path: String,
    size: Option<u64>,
    #[serde(default)]
    partition_values: BTreeMap<String, Value>,
}

pub(super) fn read(path: &str, allowed: &AllowedPaths) -> Result<ExplicitList, Failure> {
    let invalid = |message: String| Failure::invalid(format!("the list of files {path}: {message}"));
    let file = allowed.with_path(Path::new(path), |path| File::open(path))?;
    let file = file.map_err(|error| unreadable(Path::new(path), &error))?;
    let document: Document =
        serde_json::from_reader(BufReader::new(file)).map_err(|error| invalid(error.to_string()))?;
    let format = document.format.as_deref().map_or(Some(InputFormat::Parquet), names::parse_format);
    let format = format.ok_or_else(|| invalid("its format must be parquet, csv or json".into()))?;
    let fields = |columns: &[ColumnEntry]| {
        let field = |column: &ColumnEntry| Ok(Field::new(&column.name, parse_type(&column.type_name)?, true));
        columns.iter().map(field).collect::<Result<Vec<_>, _>>().map_err(invalid)
    };
    let partition_columns = fields(&document.partition_columns)?;
    let identities = parallel_map_with(&document.files, || (), |entry, ()| entry.canonical_path(allowed))?;
    let mut paths = HashMap::new();
    for (identity, entry) in identities.into_iter().zip(&document.files) {
        if let Some(earlier) = paths.insert(identity, &entry.path) {
            let path = &entry.path;
            return Err(invalid(format!(
                "{earlier} and {path} are the same file, whose rows would count twice"
            )));
        }
    }
    drop(paths);
    // If a replacement ends meanwhile, a list of old and new files names some that are gone.
    super::replacements::check_whole(
        document.files.iter().map(|it| it.path.as_str()).filter(|it| !it.contains("://")),
    )?;
    let started = ListingTime::default();
    let objects = document.objects()?;
    let file = |entry: &FileEntry, (): &mut ()| {
        let partition_values = entry.partition_values(&partition_columns).map_err(invalid)?;
        Ok::<_, Failure>(InputFile { partition_values, ..entry.locate(format, started, &objects)? })
    };
    let files = parallel_map_with(&document.files, || (), file)?;
    let columns = document.columns.as_deref().map(fields).transpose()?;
    Ok(ExplicitList {
        format,
        files,
        columns,
        partition_columns,
        declaration_digest: document.declaration_digest(),
    })
}

impl Document {
    /// Returns the current version of each object in S3, sorted by location.
    fn objects(&self) -> Result<Vec<S3Object>, Failure> {
        let urls = self.files.iter().filter_map(|entry| S3Url::parse(&entry.path).transpose());
        let mut urls = urls.collect::<Result<Vec<_>, _>>()?;
        urls.sort();
        let found = parallel_map(urls.chunks(urls.len().div_ceil(THREADS).max(1)), S3Url::head_all);
        Ok(found.map_err(S3Error::into_client_failure)?.into_iter().flatten().collect())
    }

    /// The markers of exports depend on this, so it must be the same in every release. It is never zero.
    fn declaration_digest(&self) -> u32 {
        let texts = |columns: &[ColumnEntry]| {
            Vec::from_iter(columns.iter().map(|it| (it.name.clone(), it.type_name.to_ascii_uppercase())))
        };
        let format = self.format.as_deref().unwrap_or("parquet");
        let declared = (format, self.columns.as_deref().map(texts), texts(&self.partition_columns));
        (xxh3_64(&encode_oldest(&declared)) as u32).max(1)
    }
}

impl FileEntry {
    /// Returns a name that is the same for every path that reaches the file. One that is not `allowed` is refused
    /// first, so that no error says whether it exists.
    fn canonical_path(&self, allowed: &AllowedPaths) -> Result<OsString, Failure> {
        allowed.check(&self.path)?;
        Ok(match S3Url::parse(&self.path)? {
            Some(url) => url.to_string().into(),
            None => local::canonical(Path::new(&self.path))?.into(),
        })
    }

    fn partition_values(&self, columns: &[Field]) -> Result<Bytes, String> {
        let value = |column: &Field| {
            let text = match self.partition_values.get(column.name()) {
                Some(Value::Null) => None,
                Some(Value::String(text)) => Some(text.clone()),
                Some(Value::Bool(truth)) => Some(truth.to_string()),
                // Any other number may have been rounded by the parser.
                Some(Value::Number(number)) if !number.is_f64() => Some(number.to_string()),
                _ => {
                    return Err(format!(
                        "{} needs a string or null as its value of {}",
                        self.path,
                        column.name()
                    ));
                }
            };
            Ok(text)
        };
        if self.partition_values.len() > columns.len() {
            return Err(format!("{} has a value for a column that is not in partition_columns", self.path));
        }
        let values = columns.iter().map(|column| Ok((column.name().as_str(), value(column)?)));
        Ok(encode_partition_values(&values.collect::<Result<Vec<_>, String>>()?))
    }

    fn locate(
        &self,
        format: InputFormat,
        listing: ListingTime,
        objects: &[S3Object],
    ) -> Result<InputFile, Failure> {
        let file = match S3Url::parse(&self.path)? {
            Some(url) => {
                let object = &objects[objects.partition_point(|object| object.url < url)];
                let location =
                    FileLocation::Object { url: url.to_string().into(), etag: object.etag.as_str().into() };
                InputFile::new(location, ByteCount(object.size))
            }
            None => {
                let path = Path::new(&self.path);
                local::listed_file(path, &local::metadata(path)?, format, listing)?.file
            }
        };
        match self.size {
            Some(size) if size != file.size.0 => Err(Failure::data(format!(
                "{} has changed since it was listed: its size is not {size}",
                self.path
            ))),
            _ => Ok(file),
        }
    }
}
