//! Resolves a path to a table: it lists the files, and merges or infers their schemas. This runs in the client.
//!
//! The schema never depends on the query. Reading a million footers would take longer than many queries, so a large
//! table's schema comes from an even sample of its files, which includes the first and the last. Workers convert
//! every file to that schema, or fail if they cannot do so exactly.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use tidewater_fileio::{FileOpener, OpenFile, Result, ScanError, ScanMemory};
use tidewater_nested::listing_fields;
use tidewater_parquet::parts::{inner_parts, is_within, parts, replace_parts};
use tidewater_parquet::{Annotations, DECLARED_TYPE_KEY, Footer, StoredAs, ambiguous_name, digits_of};
use tidewater_types::{Failure, FailureKind, FileList, InputFile, InputFormat, ReadOptions, ValueOptions};

use crate::listing::{self, Listing, SCHEMA_PART};
use crate::merge::{ColumnType, MergedColumn, SchemaMerger, name_matching};
use crate::open::PathOpener;
use crate::partition_columns::partition_values;
use crate::partition_types::FolderColumn;
use crate::read_files::{read_footers, without_refused_objects};
use crate::spec::TableSpec;
use crate::table::{DeferredChecks, InputTable};
use crate::text::TextInference;
use crate::{AllowedPaths, spark_schema};

/// The most files that a schema is taken from, unless the option `schema_files` says otherwise.
const MAX_SCHEMA_FILES: usize = 10_000;
const MAX_SCHEMA_OBJECTS: usize = 512;
/// The schemas of this many files are held at once.
const FILES_PER_BATCH: usize = 256;

/// Opens a file, a folder with everything below it, a glob, or `@` and a list of files, with any options.
pub fn resolve_table(path: &str) -> Result<InputTable, Failure> {
    open_files(TableSpec::parse(path)?, &AllowedPaths::unrestricted(), &PathOpener)
}

/// Like [`resolve_table`], but lists only what is `allowed`, and reads through `open`.
pub fn open_files(
    mut spec: TableSpec,
    allowed: &AllowedPaths,
    open: &dyn FileOpener,
) -> Result<InputTable, Failure> {
    let Listing {
        format,
        files,
        unfinished,
        partition_fields,
        folder_columns,
        are_values_listed,
        declared,
        declaration_digest,
        follows_spark,
    } = listing::list(&mut spec, allowed)?;
    let mut finished = files.clone();
    if !unfinished.is_empty() {
        finished.retain(|file| !unfinished.contains_key(&file.name()));
    }
    let mut sampled = sample_files(&finished, &mut spec)?;
    if format != InputFormat::Parquet && !(partition_fields.is_empty() && folder_columns.is_empty()) {
        sampled = without_refused_objects(sampled, open)?;
    }
    let mut stated = spec.take_fields("types")?;
    stated.extend(declared.iter().flatten().cloned());
    let has_unseen_files = declared.is_none() && sampled.len() < files.len();
    let may_lack_columns = declared.is_none() && (format == InputFormat::Json || sampled.len() < files.len());
    let statistics =
        if format == InputFormat::Parquet { spec.take_statistics()? } else { Default::default() };
    let mut inferred = match (format, declared) {
        (InputFormat::Parquet, declared) => {
            spec.finish("Parquet files")?;
            match declared {
                Some(fields) => InferredSchema::declared(fields),
                None => merge_footers(
                    &sampled,
                    !partition_fields.is_empty() || !folder_columns.is_empty(),
                    &HashSet::new(),
                    open,
                )?,
            }
        }
        (_, declared) => {
            let only_columns = declared.clone().filter(|_| !are_values_listed);
            let inference = TextInference::new(format, &mut spec, &mut stated, declared, &sampled, open)?;
            spec.finish(&format!("{format} files"))?;
            let (mut fields, options, checks, nested) = inference.infer(&sampled, &stated, open)?;
            if let Some(columns) = only_columns {
                // Spark finds a struct's field only under its exact name.
                let parts = inner_parts(&columns);
                fields.retain(|field| !follows_spark || parts.iter().any(|it| it.name() == field.name()));
                fields = in_order_of(columns, fields);
            }
            InferredSchema { fields, options, checks, nested, ..InferredSchema::default() }
        }
    };
    if follows_spark {
        // What the sample suggests of the files' notation is no part of Spark's rules.
        let null = inferred.options.values.null.take();
        // A cluster that is not finalized refuses this option. In Parquet, it only keeps other folders from filling a column.
        let is_stored = |name: &str| {
            inferred.fields.iter().any(|it| is_same_name(it.name(), name))
                && !partition_fields.iter().any(|it| is_same_name(it.name(), name))
        };
        let follows_spark = format != InputFormat::Parquet
            || files.iter().any(|file| partition_values(&file.name()).any(|(name, _)| is_stored(&name)));
        inferred.options.values = ValueOptions { null, follows_spark, ..ValueOptions::default() };
        inferred.checks.follows_spark = true;
    }
    inferred.options.statistics = statistics;
    inferred.checks.has_identical_files &= sampled.len() == files.len() && stated.is_empty();
    inferred.checks.may_lack_columns = may_lack_columns;
    inferred.checks.unfinished_files = unfinished;

    if format == InputFormat::Parquet && !are_values_listed && sampled.len() < files.len() {
        // The workers check the other files against these names.
        let columns =
            inferred.fields.iter().filter(|field| !matches!(field.data_type(), DataType::Struct(_)));
        inferred.options.csv.column_names = columns.map(|field| field.name().clone()).collect();
    }

    inferred.fields.retain(|field| !partition_fields.iter().any(|it| is_same_name(it.name(), field.name())));
    let mut partition_names = Vec::from_iter(partition_fields.iter().map(|field| field.name().clone()));
    inferred.fields.extend(partition_fields);
    partition_names.extend(inferred.add_folder_columns(&folder_columns));
    crate::partition_columns::check_names(&partition_names)?;
    let is_stated = |name: &str| stated.iter().any(|it| it.name().to_lowercase() == name.to_lowercase());
    inferred.declare_partitions(&files, is_stated, &spec);
    inferred.spark_types.retain(|(name, _)| !is_stated(name));
    inferred.checks.guessed_partitions.retain(|name| !is_stated(name));
    // A key that `types` or a declaration names is a column.
    inferred.nested.retain(|name| format != InputFormat::Json || !is_stated(name));
    inferred.apply_stated_types(stated, format, has_unseen_files, &spec)?;

    let is_nested =
        |name: &str| inferred.nested.contains(name) && !partition_names.iter().any(|it| it == name);
    let fields = listing_fields(inferred.fields, is_nested);
    let mut table = InputTable::new(format, files, Arc::new(Schema::new(fields)));
    table.partition_columns.names = partition_names;
    table.partition_columns.are_listed = are_values_listed;
    table.options = inferred.options;
    table.declaration_digest = declaration_digest;
    table.checks = Arc::new(inferred.checks);
    inferred.spark_types.iter().for_each(|(name, declared)| table.declare_type(name, declared));
    Ok(table)
}

/// Returns the columns of a table of these Parquet files, but for those whose types conflict, which get the null type.
/// A file that cannot be read has none, so that an export can replace it. The partition columns that they declare come last.
pub fn columns_of_files(files: &[InputFile]) -> Result<Vec<Field>, Failure> {
    let mut stored_types = StoredTypes::default();
    let mut merger = SchemaMerger::new();
    let mut declared_types = DeclaredTypes::default();
    let mut partition_types = BTreeMap::new();
    let mut dotted_names = DottedNames::default();
    for batch in files.chunks(FILES_PER_BATCH) {
        let read = |_: &InputFile, file, budget: &ScanMemory| footer_columns(file, &HashSet::new(), budget);
        for columns in read_footers(batch, &PathOpener, read, |it| Ok(it.ok()))?.iter().flatten() {
            merger.add("", &columns.types);
            dotted_names.add("", columns);
            stored_types.add(columns);
            declared_types.add(&columns.annotations.declared_types);
            partition_types.extend(columns.annotations.partition_types.iter().cloned());
        }
    }
    let field = |column: MergedColumn<DataType>| {
        let data_type = if column.conflict.is_some() { DataType::Null } else { column.column_type };
        let mut field = stored_types.mark(Field::new(column.name, data_type, true));
        if let Some(declared) = declared_types.common(field.name()).filter(|it| it.starts_with("CHAR(")) {
            field.metadata_mut().insert(DECLARED_TYPE_KEY, declared);
        }
        field
    };
    let partition = |(name, declared): (String, String)| {
        Field::new(name, DataType::Utf8, true).with_metadata([(DECLARED_TYPE_KEY, declared.to_uppercase())])
    };
    let stored = merger.finish().0.into_iter().map(field).collect();
    let mut columns = listing_fields(stored, |name| dotted_names.is_field(name));
    columns.extend(partition_types.into_iter().map(partition));
    Ok(columns)
}

/// Returns the declared columns, whether or not the files have them, and then the fields that were found in them.
fn in_order_of(mut declared: Vec<Field>, mut found: Vec<Field>) -> Vec<Field> {
    found.retain(|field| {
        declared.iter().any(|it| {
            it.data_type().is_nested() && is_within(field.name(), it.name()) && field.name() != it.name()
        })
    });
    declared.append(&mut found);
    declared
}

/// Ignores case as [`ReadOptions::find_column`] does, also beyond ASCII.
fn is_same_name(one: &str, other: &str) -> bool {
    one.to_lowercase() == other.to_lowercase()
}

fn sample_files(files: &FileList, spec: &mut TableSpec) -> Result<Vec<InputFile>, Failure> {
    let parse =
        |value: &str| if value == "all" { Some(usize::MAX) } else { value.parse().ok().filter(|&n| n > 0) };
    let limit = match spec.take_parsed("schema_files", "a number of files, or all", parse)? {
        Some(limit) => limit,
        None if files.has_objects() => MAX_SCHEMA_OBJECTS,
        None => MAX_SCHEMA_FILES,
    };
    let count = limit.min(files.len());
    Ok((0..count).map(|index| files.get((index * (files.len() - 1) / (count - 1).max(1)) as u32)).collect())
}

#[derive(Default)]
struct InferredSchema {
    fields: Vec<Field>,
    options: ReadOptions,
    checks: DeferredChecks,
    /// The columns that the files have only inside others.
    nested: HashSet<String>,
    /// The columns for which Spark has recorded a [type](crate::DECLARED_TYPE). As in Spark, the first file decides.
    spark_types: Vec<(String, String)>,
    partition_types: DeclaredTypes,
}

impl InferredSchema {
    /// A partition column that only some files declare as a `CHAR` is one if padding changes no value, and is plain text if no
    /// value has padding. Otherwise either reading would hide some partitions from a comparison.
    fn declare_partitions(&mut self, files: &FileList, is_stated: impl Fn(&str) -> bool, spec: &TableSpec) {
        for column in self.partition_types.counts.keys().filter(|it| !is_stated(it)) {
            if let Some(declared) = self.partition_types.common(column) {
                self.spark_types.push((column.clone(), declared));
                continue;
            }
            let value = |file: InputFile| {
                let name = file.name();
                let folders = crate::partition_columns::partition_values(&name);
                folders.filter(|(name, _)| is_same_name(name, column)).last()?.1
            };
            let values = HashSet::<String>::from_iter(files.iter().filter_map(value));
            let Some(length) = values.iter().find(|it| it.ends_with(' ')).map(|it| it.chars().count()) else {
                continue;
            };
            if values.iter().all(|it| it.chars().count() == length) {
                self.spark_types.push((column.clone(), format!("char({length})")));
            } else {
                let failure = spec.invalid(format!(
                    "the partition column \"{column}\" has both the padded values of a CHAR and other text. To read it as \
                     the folders spell it, give PATH#types={column}:VARCHAR, and compare rtrim({column})"
                ));
                self.checks.conflicts.push((column.clone(), failure));
            }
        }
    }

    fn declared(fields: Vec<Field>) -> Self {
        let mut merger = SchemaMerger::new();
        merger.add("", &Vec::from_iter(fields.iter().map(|it| (it.name().clone(), it.data_type().clone()))));
        let (columns, ignores_case) = merger.finish();
        let mut options = name_matching(&columns, ignores_case);
        if fields.iter().any(|field| field.name().contains('.')) {
            // The workers tell a struct's field by these names.
            options.stated_columns = fields.iter().map(|field| field.name().clone()).collect();
        }
        Self { fields, options, ..Self::default() }
    }

    fn add<T: ColumnType>(&mut self, column: MergedColumn<T>) {
        self.fields.push(Field::new(&column.name, column.column_type.data_type(), true));
        self.checks.conflicts.extend(column.conflict.map(|failure| (column.name, failure)));
    }

    /// Returns the names of those that are partition columns. The others only give defaults to columns of the files.
    fn add_folder_columns(&mut self, folders: &[FolderColumn]) -> Vec<String> {
        let in_files = self.fields.len();
        let mut partition_names = Vec::new();
        for folder in folders {
            let names = || self.fields[..in_files].iter().map(Field::name);
            let own = names().position(|name| *name == folder.name);
            let own = own.or_else(|| names().position(|name| is_same_name(name, &folder.name)));
            let field = match own {
                Some(position) => &mut self.fields[position],
                None => self.fields.push_mut(Field::new(&folder.name, DataType::Null, true)),
            };
            let checks = &mut self.checks;
            let mut keeps_type =
                !field.data_type().is_null() && !checks.untyped_columns.contains(field.name());
            // A query sees the 16 bytes of a UUID, which would never equal the text in a folder's name.
            let is_uuid = StoredAs::of(field) == Some(StoredAs::Uuid);
            if folder.is_discovered && !is_uuid || own.is_none() {
                let conflicts = checks.conflicts.extract_if(.., |(name, _)| name == field.name()).count();
                keeps_type = keeps_type && conflicts == 0 && folder.fits(field);
                checks.untyped_columns.retain(|name| name != field.name());
                if !partition_names.contains(field.name()) {
                    partition_names.push(field.name().clone());
                }
            }
            if !keeps_type {
                checks.has_identical_files &= own.is_none();
                field.set_data_type(folder.data_type().unwrap_or_else(|failure| {
                    checks.conflicts.push((field.name().clone(), failure));
                    DataType::Utf8
                }));
                let is_guessed =
                    !checks.follows_spark && !matches!(field.data_type(), DataType::Utf8 | DataType::Null);
                checks.guessed_partitions.extend(is_guessed.then(|| field.name().clone()));
                if is_guessed && !folder.prints_as_written(field.data_type()) {
                    checks.reprinted_partitions.push(field.name().clone());
                }
            }
        }
        partition_names
    }

    /// Integers in two units cannot be added up, so such a column holds durations whoever wrote it.
    fn set_duration_units(&mut self, durations: &HashSet<(String, TimeUnit)>) {
        let mut mixed = HashMap::new();
        for part in
            [self.fields.clone(), inner_parts(&self.fields)].concat().iter().filter(|_| !durations.is_empty())
        {
            let is_of_part = |name: &str| self.options.find_column([name].into_iter(), part.name()).is_some();
            let units = Vec::from_iter(durations.iter().filter(|it| is_of_part(&it.0)).map(|it| it.1));
            let Some(&finest) = units.iter().max() else { continue };
            if *part.data_type() == DataType::Int64 && units.iter().any(|&unit| unit != finest) {
                mixed.insert(part.name().clone(), DataType::Duration(finest));
            }
            self.options.duration_units.push((part.name().clone(), digits_of(finest)));
        }
        self.checks.has_identical_files &= mixed.is_empty();
        self.set_part_types(&|path| mixed.get(path).cloned());
    }

    fn set_part_types(&mut self, type_of: &dyn Fn(&str) -> Option<DataType>) {
        for field in &mut self.fields {
            field.set_data_type(replace_parts(field.name(), field.data_type(), type_of));
        }
    }

    fn is_in_conflicting_struct(&self, name: &str) -> bool {
        let conflicts = &self.checks.conflicts;
        let Some((_, own)) = conflicts.iter().find(|(column, _)| column == name) else { return false };
        // A field has a copy of its struct's failure.
        conflicts.iter().any(|(column, failure)| column != name && failure.message == own.message)
    }

    fn apply_stated_types(
        &mut self,
        stated: Vec<Field>,
        format: InputFormat,
        has_unseen_files: bool,
        spec: &TableSpec,
    ) -> Result<(), Failure> {
        let inner = inner_parts(&self.fields);
        let options = self.options.clone();
        let find = |fields: &[Field], name: &str| {
            options.find_column(fields.iter().map(|it| it.name().as_str()), name)
        };
        // The fields of a stated struct have the types that it gives them, and it has no others.
        let stated_parts = inner_parts(&stated);
        self.fields.retain(|field| {
            let is_around = |it: &Field| it.data_type().is_nested() && is_within(field.name(), it.name());
            find(&inner, field.name()).is_none()
                || !stated.iter().any(is_around)
                || find(&stated_parts, field.name()).or(find(&stated, field.name())).is_some()
        });
        let known_parts = Vec::from_iter(
            stated_parts
                .into_iter()
                .filter(|it| find(&self.fields, it.name()).or(find(&inner, it.name())).is_some()),
        );
        let mut unlisted = Vec::new();
        for field in known_parts.into_iter().chain(stated) {
            let name = match (find(&self.fields, field.name()), find(&inner, field.name())) {
                (Some(position), _) => {
                    self.fields[position].set_data_type(field.data_type().clone());
                    self.fields[position].name().clone()
                }
                (None, Some(position)) => {
                    unlisted.push_mut(field.with_name(inner[position].name())).name().clone()
                }
                // A key may first appear after the rows that were sampled.
                _ if format == InputFormat::Json => self.fields.push_mut(field).name().clone(),
                _ => {
                    return Err(spec.invalid(format!("it has no column \"{}\" to give a type", field.name())));
                }
            };
            // No type of a field helps where its struct is something else.
            if !self.is_in_conflicting_struct(&name) {
                self.checks.conflicts.retain(|(conflicting, _)| *conflicting != name);
            }
            self.checks.untyped_columns.retain(|untyped| *untyped != name);
            self.options.has_declared_types = true;
            // The workers must still find the conflicts of the other columns in those files.
            if format != InputFormat::Parquet || has_unseen_files {
                self.options.stated_columns.push(name);
            }
        }
        // A struct has the types of its fields, so that each has one type however it is reached.
        if !inner.is_empty() {
            let typed = [self.fields.clone(), unlisted].concat();
            self.set_part_types(&|path| Some(typed[find(&typed, path)?].data_type().clone()));
        }
        Ok(())
    }
}

/// If the table `is_partitioned`, a damaged file fails only the queries that do not prune it.
///
/// A writer such as pandas gives a column with no values an arbitrary type. So the columns whose types conflict are merged
/// again as `disputed`, by their names in lower case, without the files in which they are only NULL.
fn merge_footers(
    files: &[InputFile],
    is_partitioned: bool,
    disputed: &HashSet<String>,
    open: &dyn FileOpener,
) -> Result<InferredSchema, Failure> {
    fn defer<T>(outcome: Result<T, Failure>, is_partitioned: bool) -> Result<Result<T, Failure>, Failure> {
        match outcome {
            Err(failure @ Failure { kind: FailureKind::Data, .. }) if is_partitioned => Ok(Err(failure)),
            outcome => outcome.map(Ok),
        }
    }
    let mut inferred = InferredSchema::default();
    let mut merger = SchemaMerger::new();
    let mut previous: Option<FooterColumns> = None;
    let mut stored_types = StoredTypes::default();
    let mut schema_changes = 0;
    let mut dotted_names = DottedNames::default();
    let mut durations = HashSet::new();
    let mut declared_types = DeclaredTypes::default();
    let mut collations = BTreeMap::new();
    let mut last_spark_schema = Vec::new();
    let schema_parts: HashSet<_> =
        files.iter().map(InputFile::name).filter(|it| it.ends_with(SCHEMA_PART)).collect();
    let declares_types = |path: &str| {
        let (folder, name) = path.rsplit_once('/').unwrap_or_default();
        name == SCHEMA_PART || !schema_parts.contains(&format!("{folder}/{SCHEMA_PART}"))
    };
    for batch in files.chunks(FILES_PER_BATCH) {
        let read = |_: &InputFile, file, budget: &ScanMemory| footer_columns(file, disputed, budget);
        let outcomes = read_footers(batch, open, read, |it| defer(it, is_partitioned))?;
        for (file, outcome) in batch.iter().zip(outcomes) {
            if let Ok(FooterColumns { annotations, .. }) = &outcome {
                durations.extend(annotations.durations.iter().cloned());
                if declares_types(&file.name()) {
                    declared_types.add(&annotations.declared_types);
                }
                inferred.partition_types.add(&annotations.partition_types);
                if previous.is_none() {
                    inferred.spark_types = spark_schema::declared_types(&annotations.spark_schema);
                }
                if last_spark_schema != annotations.spark_schema {
                    last_spark_schema.clone_from(&annotations.spark_schema);
                    collations.extend(spark_schema::collated_columns(&last_spark_schema, &file.name()));
                }
            }
            match outcome {
                Ok(columns) if previous.as_ref().is_some_and(|it| it.is_like(&columns)) => {}
                Ok(columns) => {
                    merger.check_related(&file.name(), &columns.types)?;
                    merger.add(&file.name(), &columns.types);
                    stored_types.add(&columns);
                    dotted_names.add(&file.name(), &columns);
                    schema_changes += usize::from(previous.replace(columns).is_some());
                }
                Err(failure) => inferred.checks.unreadable_files.push((file.clone(), failure)),
            }
        }
    }
    if let (None, Some((_, failure))) = (previous, inferred.checks.unreadable_files.first()) {
        return Err(failure.clone());
    }
    let (mut columns, ignores_case) = merger.finish();
    let conflicting = columns.iter().filter(|column| column.conflict.is_some());
    let conflicting = HashSet::from_iter(conflicting.map(|column| column.name.to_lowercase()));
    if disputed.is_empty() && !conflicting.is_empty() {
        return merge_footers(files, is_partitioned, &conflicting, open);
    }
    for column in &mut columns {
        let mut spellings = column.spellings.iter().flatten().chain([&column.name]);
        let collation = spellings.find_map(|name| collations.remove(name));
        column.conflict = dotted_names.conflict(&column.name).or(column.conflict.take()).or(collation);
    }
    // What remains is inside arrays and maps.
    inferred.checks.conflicts.extend(collations);
    inferred.options = name_matching(&columns, ignores_case);
    inferred.nested =
        columns.iter().map(|it| &it.name).filter(|it| dotted_names.is_field(it)).cloned().collect();
    columns.into_iter().for_each(|column| inferred.add(column));
    inferred.checks.has_identical_files =
        schema_changes == 0 && disputed.is_empty() && inferred.checks.conflicts.is_empty();
    inferred.set_duration_units(&durations);
    inferred.fields = inferred.fields.into_iter().map(|field| stored_types.mark(field)).collect();
    for field in &mut inferred.fields {
        if let Some(declared) = declared_types.common(field.name()) {
            inferred.spark_types.extend(
                declared.starts_with("CHAR(").then(|| (field.name().clone(), declared.to_lowercase())),
            );
            field.metadata_mut().insert(DECLARED_TYPE_KEY, declared);
        }
    }
    Ok(inferred)
}

/// For each leaf's path in lower case, how all the files that have values for it store them.
#[derive(Default)]
struct StoredTypes(HashMap<String, Option<StoredAs>>);

impl StoredTypes {
    fn add(&mut self, columns: &FooterColumns) {
        for &(ref name, own) in &columns.stored_as {
            let common = self.0.entry(name.to_lowercase()).or_insert(own);
            common.take_if(|common| Some(*common) != own);
        }
    }

    fn mark(&self, field: Field) -> Field {
        StoredAs::mark_leaves(&field, |path| {
            *self.0.get(&format!("{}{path}", field.name()).to_lowercase())?
        })
    }
}

/// What the files declare under [`DECLARED_TYPE_KEY`].
#[derive(Default)]
struct DeclaredTypes {
    files: usize,
    /// For each column, the number of files with each declaration.
    counts: HashMap<String, BTreeMap<String, usize>>,
}

impl DeclaredTypes {
    fn add(&mut self, of_file: &[(String, String)]) {
        self.files += 1;
        for (column, declared) in of_file {
            *self.counts.entry(column.clone()).or_default().entry(declared.clone()).or_default() += 1;
        }
    }

    /// Tables of 0.3.0 declare timestamps although their files do not, so for those, one file is enough.
    fn common(&self, column: &str) -> Option<String> {
        let (declared, &files) = self.counts.get(column).filter(|it| it.len() == 1)?.first_key_value()?;
        (files == self.files || declared.starts_with("TIMESTAMP")).then(|| declared.clone())
    }
}

struct FooterColumns {
    /// By the path of each leaf that has a type.
    stored_as: Vec<(String, Option<StoredAs>)>,
    types: Vec<(String, DataType)>,
    /// For each column, whether it is a field of a struct.
    is_field: Vec<bool>,
    annotations: Annotations,
}

impl FooterColumns {
    fn is_like(&self, other: &Self) -> bool {
        self.types == other.types && self.is_field == other.is_field && self.stored_as == other.stored_as
    }
}

/// For each name with a dot, in lower case, the first file that has it as a column and the first that has it as a field.
#[derive(Default)]
struct DottedNames(HashMap<String, [Option<String>; 2]>);

impl DottedNames {
    fn add(&mut self, file: &str, columns: &FooterColumns) {
        let names = columns.types.iter().map(|(name, _)| name).zip(&columns.is_field);
        for (name, &is_field) in names.filter(|(name, _)| name.contains('.')) {
            let files = self.0.entry(name.to_lowercase()).or_default();
            files[usize::from(is_field)].get_or_insert_with(|| file.into());
        }
    }

    fn is_field(&self, name: &str) -> bool {
        matches!(self.0.get(&name.to_lowercase()), Some([None, Some(_)]))
    }

    fn conflict(&self, name: &str) -> Option<Failure> {
        let [Some(with_column), Some(with_field)] = self.0.get(&name.to_lowercase())? else { return None };
        Some(Failure::data(format!(
            "{}. The column is in {with_column}, and the field in {with_field}",
            ambiguous_name(name)
        )))
    }
}

fn footer_columns(
    mut file: OpenFile,
    disputed: &HashSet<String>,
    budget: &ScanMemory,
) -> Result<FooterColumns> {
    let footer = Footer::read(&mut file, budget)?;
    let mut names = HashSet::new();
    if let Some(repeated) =
        footer.columns.iter().find(|column| !names.insert((&column.name, column.is_field)))
    {
        let message = format!("it has two columns named \"{}\": rename one of them", repeated.name);
        return Err(ScanError::WrongFormat(message));
    }
    let leaves = footer.columns.iter().filter(|column| !column.is_field).flat_map(|column| column.leaves());
    let mut stored_as =
        Vec::from_iter(leaves.filter(|it| !it.logical.is_null()).map(|it| (it.name.clone(), it.stored_as)));
    let is_field = footer.columns.iter().map(|column| column.is_field).collect();
    let (mut types, annotations) = footer.into_column_types(budget)?;
    for (name, unit) in &annotations.durations {
        let mut around = types.iter().filter(|it| is_within(name, &it.0)).flat_map(|it| parts(&it.0, &it.1));
        let is_number = around.any(|it| it.0 == *name && *it.1 == DataType::Int64);
        if let Some(leaf) = stored_as.iter_mut().find(|it| is_number && it.0 == *name) {
            leaf.1 = Some(StoredAs::Duration(*unit));
        }
    }
    if !disputed.is_empty() {
        let null_columns = Footer::read(&mut file, budget)?.into_null_columns(budget)?;
        let has_no_type =
            |name: &String| disputed.contains(&name.to_lowercase()) && null_columns.contains(name);
        types.iter_mut().filter(|(name, _)| has_no_type(name)).for_each(|column| column.1 = DataType::Null);
    }
    Ok(FooterColumns { stored_as, types, is_field, annotations })
}
