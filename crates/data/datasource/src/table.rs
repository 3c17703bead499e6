//! A table that has been listed, and its conversion to a job's input. This runs in the client.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use tidewater_fileio::FileOpener;
use tidewater_nested::{canonical, is_field_of_struct, top_level};
use tidewater_parquet::StoredAs;
use tidewater_parquet::parts::{inner_parts, is_within};
use tidewater_types::{
    Assumption, ByteCount, CharColumn, ColumnUse, ColumnUses, Failure, FileList, InputFile, InputFormat,
    JobInput, PartitionColumns, ReadOptions, Spelling, hidden_by_alias,
};

use crate::logged_statistics::{FileFilter, LoggedStatistics};
use crate::read_files::{find_in_footers, read_all};
use crate::string_length::declared_parts;
use crate::{partition_columns, text};

/// A table's files, and its columns with their logical types.
#[derive(Clone, Debug)]
pub struct InputTable {
    pub format: InputFormat,
    pub files: FileList,
    /// Each field of a struct follows the struct, under a name like `address.city`.
    pub schema: SchemaRef,
    pub partition_columns: PartitionColumns,
    pub options: ReadOptions,
    pub checks: Arc<DeferredChecks>,
    pub statistics: Option<Arc<LoggedStatistics>>,
    /// A digest of the format and the columns that an explicit list declares. It is zero for any other table.
    pub declaration_digest: u32,
    /// A scan returns these columns as they are stored, so whoever reads them must pad them.
    pub char_columns: Vec<CharColumn>,
    /// The columns that are declared as `CHAR` or `VARCHAR`, to which a writer fits its values.
    pub string_lengths: Vec<(String, crate::StringLength)>,
    pub lake: Option<LakeVersion>,
}

/// Which Delta or Iceberg table was opened, and in which state. A copy of a table has the same UUID.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct LakeVersion {
    pub uuid: String,
    /// Delta's version, or the id of Iceberg's snapshot if the table has one.
    pub snapshot: Option<i64>,
}

/// What was found while a table was opened, and matters only to a query that uses the column or the file.
#[derive(Clone, Debug, Default)]
pub struct DeferredChecks {
    /// The columns that cannot be read, as when their types conflict between files.
    pub(crate) conflicts: Vec<(String, Failure)>,
    /// The files whose footers could not be read.
    pub(crate) unreadable_files: Vec<(InputFile, Failure)>,
    /// See [`crate::listing::Listing::unfinished`].
    pub(crate) unfinished_files: HashMap<String, Failure>,
    /// The columns of text files, and the parts of such columns, that are taken for text because no value of theirs was seen.
    pub(crate) untyped_columns: Vec<String>,
    /// Those of them in which a search of all the files has found only NULL.
    pub(crate) blank_columns: Vec<String>,
    pub(crate) text: text::TextDoubts,
    /// The partition columns whose type is not text, and has only been inferred from the names of folders.
    pub(crate) guessed_partitions: Vec<String>,
    /// The partition columns with a folder whose value would print otherwise than the folder has it.
    pub(crate) reprinted_partitions: Vec<String>,
    /// See [`InputTable::spellings`].
    pub(crate) spellings: HashMap<String, Spelling>,
    /// Whether every file is known to have exactly the table's columns.
    pub(crate) has_identical_files: bool,
    /// Whether the files may have columns that the table lacks, because its schema comes from a sample.
    pub(crate) may_lack_columns: bool,
    /// Whether the files are a table of Spark. The scan's options say so only if that changes what a worker does.
    pub(crate) follows_spark: bool,
}

fn retyping_partition(name: &str) -> Failure {
    Failure::invalid(format!(
        "the folders of \"{name}\" have numbers, dates or Booleans, to which the strings beside them would be converted, as \
         '01234' is to 1234. To read it as it is written, give PATH#types={name}:VARCHAR, or else state its type there"
    ))
}

fn reprinting_partition(name: &str) -> Failure {
    Failure::invalid(format!(
        "the folders of \"{name}\" have values which a column of text would store as they print, and not as they are written. To \
         read them as they are written, give PATH#types={name}:VARCHAR, or else state their type there"
    ))
}

impl DeferredChecks {
    /// Fails the queries that use one of these columns.
    pub fn refusing(columns: Vec<(String, Failure)>) -> Self {
        Self { conflicts: columns, ..Self::default() }
    }
}

/// Whether this is one of the usual names of UTC.
pub fn is_utc(zone: &str) -> bool {
    const UTC_NAMES: [&str; 9] =
        ["UTC", "Etc/UTC", "GMT", "Etc/GMT", "Zulu", "+00:00", "-00:00", "+0000", "+00"];
    UTC_NAMES.iter().any(|name| name.eq_ignore_ascii_case(zone))
}

impl InputTable {
    pub fn new(format: InputFormat, files: impl Into<FileList>, schema: SchemaRef) -> Self {
        let canonical = |field: &FieldRef| {
            if !field.data_type().is_nested() {
                return field.as_ref().clone();
            }
            let mut leaves = StoredAs::of_leaves(field).into_iter();
            StoredAs::mark_leaves(field, |_| leaves.next()?.1.filter(|it| *it != StoredAs::Null))
                .with_data_type(canonical(field.data_type()))
        };
        let fields = Vec::from_iter(schema.fields().iter().map(canonical));
        let schema = Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone()));
        Self {
            format,
            files: files.into(),
            schema,
            partition_columns: PartitionColumns::default(),
            options: ReadOptions::default(),
            checks: Arc::default(),
            statistics: None,
            declaration_digest: 0,
            char_columns: Vec::new(),
            string_lengths: Vec::new(),
            lake: None,
        }
    }

    /// Finds the `CHAR`s in the [type](crate::DECLARED_TYPE) that Spark has declared for a top-level column.
    pub fn declare_type(&mut self, column: &str, declared: &str) {
        self.string_lengths
            .extend(crate::StringLength::parse(declared).map(|length| (column.into(), length)));
        let parts = declared_parts(column, declared, &self.schema, 0);
        // Spark does not update the declared type when a field is added, moved or dropped either.
        let is_lost = |(name, length): &(String, Option<usize>)| {
            length.is_some() && self.schema.fields().find(name).is_none()
        };
        let is_stale =
            parts.as_ref().is_none_or(|parts| parts.iter().any(|it| it.0 != column && is_lost(it)));
        let strings = self.schema.fields().iter().filter(|it| *it.data_type() == DataType::Utf8);
        for name in strings.map(|it| it.name()).filter(|name| is_within(name, column)) {
            match parts.iter().flatten().find(|(part, _)| is_within(name, part)) {
                Some(&(ref part, Some(length))) if part == name => self.char_columns.push(CharColumn {
                    name: name.clone(),
                    length,
                    is_field: name != column,
                }),
                None if is_stale => {
                    let message = format!(
                        "\"{name}\" may be a CHAR that was renamed: its struct is declared as {declared}"
                    );
                    Arc::make_mut(&mut self.checks).conflicts.push((name.clone(), Failure::invalid(message)));
                }
                _ => {}
            }
        }
    }

    /// Adds a column that has one of these values, given as text, for each file. No other partition column may come from folders.
    pub fn add_partition_column(&mut self, column: FieldRef, values: impl Iterator<Item = String>) {
        let with_value = |(mut file, value)| {
            partition_columns::add_value(&mut file, column.name(), value);
            file
        };
        self.files = self.files.iter().zip(values).map(with_value).collect();
        self.partition_columns.names.push(column.name().clone());
        self.partition_columns.are_listed = true;
        self.schema =
            Schema::new(Vec::from_iter(self.schema.fields().iter().cloned().chain([column]))).into();
    }

    /// Adds a column that has the location of each row's file.
    pub fn add_file_names(&mut self, column: &str) {
        assert!(column.starts_with(partition_columns::FILE_NAME_PREFIX));
        self.partition_columns.names.push(column.into());
        let column = Arc::new(arrow::datatypes::Field::new(column, DataType::Utf8, true));
        self.schema =
            Schema::new(Vec::from_iter(self.schema.fields().iter().cloned().chain([column]))).into();
    }

    /// States the time zone of the statement that reads the table.
    pub fn set_time_zone(&mut self, zone: &str) {
        if is_utc(zone) {
            return;
        }
        self.options.values.time_zone = (self.format != InputFormat::Parquet).then(|| zone.into());
        let is_instant = |name: &&String| {
            self.schema
                .field_with_name(name)
                .is_ok_and(|it| matches!(it.data_type(), DataType::Timestamp(_, Some(_))))
        };
        let instants = Vec::from_iter(self.partition_columns.names.iter().filter(is_instant).cloned());
        if self.checks.follows_spark && !instants.is_empty() {
            // Spark names a partition by the time in its session's zone.
            match self
                .files
                .iter()
                .map(|file| partition_columns::with_instants(file, &instants, zone))
                .collect()
            {
                Ok(files) => self.files = files,
                Err(failure) => {
                    let refusal = |name| (name, Failure::clone(&failure));
                    Arc::make_mut(&mut self.checks).conflicts.extend(instants.into_iter().map(refusal))
                }
            }
        }
    }

    /// Accepts the first lines of CSV files that have a name which the statement uses.
    pub fn settle_headers(&mut self, uses: &ColumnUses) {
        Arc::make_mut(&mut self.checks).text.settle_named_headers(uses);
    }

    /// The columns that are inferred to be of another type than text. A scan can read each as text too.
    pub fn spellings(&self) -> HashMap<String, Spelling> {
        let mut spellings = self.checks.spellings.clone();
        spellings.retain(|name, _| !self.partition_columns.names.contains(name));
        spellings
    }

    /// Whether a statement's [uses](Self::settle_doubts) of some partition column can be refused.
    pub fn has_guessed_partitions(&self) -> bool {
        !self.checks.guessed_partitions.is_empty()
    }

    /// Fails if strings would lose their spelling to the inferred type of a column, even if none of its rows is read.
    pub fn check_retyping(&self, uses: &ColumnUses) -> Result<(), Failure> {
        let is_retyping = |name: &String| uses.of(name).contains(&ColumnUse::RetypesText);
        match self.checks.guessed_partitions.iter().find(|name| is_retyping(name)) {
            Some(name) => Err(retyping_partition(name)),
            None => self
                .checks
                .text
                .check_columns(|name| is_retyping(name) && !self.partition_columns.names.contains(name)),
        }
    }

    /// Drops the doubts about columns that do not matter for these uses.
    pub fn settle_doubts(&mut self, uses: &ColumnUses) {
        let retyping =
            self.checks.guessed_partitions.iter().filter(|it| uses.of(it).contains(&ColumnUse::RetypesText));
        let mut refusals = Vec::from_iter(retyping.map(|name| (name.clone(), retyping_partition(name))));
        let is_stored = |name: &&String| uses.of(name).contains(&ColumnUse::StoredAsText);
        let reprinted =
            self.checks.reprinted_partitions.iter().filter(|it| self.checks.guessed_partitions.contains(it));
        refusals.extend(reprinted.filter(is_stored).map(|name| (name.clone(), reprinting_partition(name))));
        // The sample cannot vouch for the later rows.
        let stored = BTreeSet::from_iter(self.checks.spellings.keys().filter(is_stored));
        stored.into_iter().for_each(|path| self.options.assume_printed_as_written(path));
        Arc::make_mut(&mut self.checks).conflicts.extend(refusals);
        let doubts = &mut Arc::make_mut(&mut self.checks).text;
        doubts.settle(uses, self.options.values.time_zone.is_none());
        self.options.values.assumptions.extend(doubts.take_assumptions(uses));
        for field in self.schema.fields().iter().filter(|_| self.format != InputFormat::Parquet) {
            let name = field.name();
            let as_text =
                [ColumnUse::Printed, ColumnUse::Inspected, ColumnUse::ReadAsDate, ColumnUse::CutToDay].into();
            if !uses.of(name).is_disjoint(&as_text) && !self.options.stated_columns.contains(name) {
                self.options.values.assumptions.push((name.clone(), Assumption::NotRewritten));
            }
        }
    }

    /// Fails if the names of the columns may be a row of a CSV file.
    pub fn check_headers(&self) -> Result<(), Failure> {
        self.checks.text.check_headers()
    }

    /// Fails if a statement names a column that is text only because no other type holds all of its values. If it `needs_text`,
    /// it fails instead for one that is not.
    pub fn check_named_columns(&self, uses: &ColumnUses, needs_text: bool) -> Result<(), Failure> {
        let is_text =
            |name: &str| self.schema.field_with_name(name).is_ok_and(|it| it.data_type().is_string());
        self.checks
            .text
            .check_columns(|name| uses.named.contains(&name.to_lowercase()) && is_text(name) != needs_text)
    }

    /// Changes the type of some columns that have no values. Returns whether there are any.
    pub fn retype_empty_columns(
        &mut self,
        is_wanted: impl Fn(&str) -> bool,
        from: &DataType,
        to: &DataType,
    ) -> bool {
        let mut untyped = self.checks.untyped_columns.clone();
        untyped.retain(|name| is_wanted(name));
        let retyped = |field: &FieldRef| match field.data_type() == from && untyped.contains(field.name()) {
            true => Arc::new(Field::new(field.name(), to.clone(), true)),
            false => field.clone(),
        };
        let schema = Arc::new(Schema::new(Vec::from_iter(self.schema.fields().iter().map(retyped))));
        let has_changed = schema.fields() != self.schema.fields();
        if has_changed {
            self.schema = schema;
        }
        has_changed
    }

    /// Takes away the type of the wanted columns, and parts of columns, in which inference found no value.
    pub fn untype_parts(&mut self, is_wanted: impl Fn(&str) -> bool) {
        let of_part = |path: &str| (self.has_no_values_in(path) && is_wanted(path)).then_some(DataType::Null);
        let untyped = |field: &FieldRef| {
            let data_type =
                tidewater_parquet::parts::replace_parts(field.name(), field.data_type(), &of_part);
            field.as_ref().clone().with_data_type(data_type)
        };
        self.schema = Arc::new(Schema::new(Vec::from_iter(self.schema.fields().iter().map(untyped))));
    }

    /// Reads the files to their ends, and does so for those that are NULL in all rows.
    pub fn untype_blank_parts(&mut self, open: &dyn FileOpener) -> Result<(), Failure> {
        let names = self.schema.fields().iter().map(|it| it.name().clone());
        let columns =
            names.filter(|name| self.checks.untyped_columns.iter().any(|path| is_within(path, name)));
        let blank = self.find_blank_paths(columns.collect(), open)?;
        self.untype_parts(|path| blank.iter().any(|it| it == path));
        Arc::make_mut(&mut self.checks).blank_columns = blank;
        Ok(())
    }

    /// The columns that have another type than text although they have no values, as far as the sample shows.
    pub fn retyped_empty_columns(&self) -> Vec<String> {
        let retyped = self.schema.fields().iter().filter(|it| *it.data_type() != DataType::Utf8);
        let names = retyped.map(|it| it.name()).filter(|name| self.has_no_values_in(name));
        names.filter(|name| !self.checks.blank_columns.contains(name)).cloned().collect()
    }

    /// Reads the files to their ends, and fails unless these columns are NULL in all rows.
    pub fn check_blank(&self, columns: Vec<String>, open: &dyn FileOpener) -> Result<(), Failure> {
        if columns.is_empty() {
            return Ok(());
        }
        let blank = self.find_blank_paths(columns.clone(), open)?;
        let filled = columns.iter().find(|name| !blank.contains(name));
        filled.map_or(Ok(()), |name| Err(text::later_values(name, None)))
    }

    fn find_blank_paths(&self, columns: Vec<String>, open: &dyn FileOpener) -> Result<Vec<String>, Failure> {
        text::find_blank_paths(&self.files.to_vec(), self.format, &self.options, columns, open)
    }

    /// Whether inference found no value in this column of CSV or JSON, or in this part of one.
    pub fn has_no_values_in(&self, column: &str) -> bool {
        self.checks.untyped_columns.iter().any(|name| name == column)
    }

    pub fn has_values_everywhere(&self) -> bool {
        self.checks.untyped_columns.is_empty()
    }

    /// Whether the files may have columns that the table lacks, because its schema comes from a sample.
    pub fn may_lack_columns(&self) -> bool {
        self.checks.may_lack_columns
    }

    /// Fails if a file has a column of one of these names, although the table's schema lacks it. It reads every footer, or every
    /// text file to its end. `scanned` has the names of the files that pruning leaves.
    pub fn check_absent(
        &self,
        names: &[String],
        scanned: &HashSet<String>,
        open: &dyn FileOpener,
    ) -> Result<(), Failure> {
        let (read, pruned): (Vec<_>, Vec<_>) = self.files.iter().partition(|it| scanned.contains(&it.name()));
        let found = self.find_absent(names, &read, false, open)?;
        let Some((name, option)) = found.or(self.find_absent(names, &pruned, true, open)?) else {
            return Ok(());
        };
        Err(Failure::invalid(format!(
            "a subquery's table has a column \"{name}\" that the sample of its schema lacks, so that name would mean a column \
             of the enclosing query. Give PATH#{option}, or name the enclosing query's column with an alias of its table"
        )))
    }

    /// Makes scans fail at a column that has the name of one of these aliases, although the table's schema lacks it. No scan
    /// reads the `pruned` files, so they are searched now.
    pub fn refuse_hidden_columns(
        &mut self,
        aliases: &[String],
        pruned: &[InputFile],
        open: &dyn FileOpener,
    ) -> Result<(), Failure> {
        if let Some((name, option)) = self.find_absent(aliases, pruned, true, open)? {
            return Err(Failure::invalid(format!(
                "a file cannot be skipped: {}",
                hidden_by_alias(&name, &option)
            )));
        }
        self.lacked(aliases).iter().for_each(|name| self.options.assume_absent(name));
        Ok(())
    }

    fn lacked(&self, names: &[String]) -> Vec<String> {
        let is_lacked =
            |name: &&String| self.schema.fields().iter().all(|it| it.name().to_lowercase() != **name);
        names.iter().filter(is_lacked).cloned().collect()
    }

    /// Returns one of these names that a file has and the schema lacks, and the option that would add it to the schema.
    fn find_absent(
        &self,
        names: &[String],
        files: &[InputFile],
        are_pruned: bool,
        open: &dyn FileOpener,
    ) -> Result<Option<(String, String)>, Failure> {
        let absent = self.lacked(names);
        let found = match self.format {
            _ if absent.is_empty() || files.is_empty() => None,
            InputFormat::Parquet => find_in_footers(files, &absent, open)?,
            InputFormat::Csv if !self.options.csv.has_header => None,
            _ => text::find_key(files, self.format, &self.options, &absent, are_pruned, open)?,
        };
        let option = |name: &str| match self.format {
            InputFormat::Json => format!("types={name}:VARCHAR"),
            _ => "schema_files=all".into(),
        };
        Ok(found.map(|name| (name.clone(), option(&name))))
    }

    /// Makes scans fail at any column that the table's schema lacks.
    pub fn refuse_other_columns(&mut self) {
        if self.may_lack_columns() {
            let mut columns =
                Vec::from_iter(top_level(&self.schema).fields().iter().map(|it| it.as_ref().clone()));
            // A footer lists the fields of structs too. In JSON, a struct checks its own keys.
            if self.format == InputFormat::Parquet {
                let fields = self.schema.fields().iter().map(|it| it.as_ref().clone());
                columns = inner_parts(&columns).into_iter().chain(fields).collect();
            }
            self.options.only_columns = Some(columns.iter().map(|it| it.name().clone()).collect());
        }
    }

    /// Stops listing the fields of the structs that have these names, which are in lower case. A scan then reads such a struct
    /// whole, and fails at a field that its type lacks.
    pub fn read_structs_whole(&mut self, names: &[String]) {
        let is_kept = |field: &&FieldRef| {
            let name = field.name().to_lowercase();
            let is_inside = |outer: &String| format!(".{name}").contains(&format!(".{outer}."));
            !names.iter().any(is_inside) || !is_field_of_struct(&self.schema, field.name())
        };
        let kept = Vec::from_iter(self.schema.fields().iter().filter(is_kept).cloned());
        if self.format != InputFormat::Parquet {
            self.schema = Schema::new(kept).into();
        } else if kept.len() < self.schema.fields().len() {
            // A footer shows a late field, and a listed one may have a declared type.
            self.refuse_other_columns();
        }
    }

    pub fn size(&self) -> ByteCount {
        self.files.size()
    }

    /// Whether each file is a Parquet file that holds its rows of the table as they are, so that it can be copied.
    pub fn has_self_contained_files(&self) -> bool {
        self.checks.has_identical_files
            && self.partition_columns.names.is_empty()
            && self.char_columns.is_empty()
    }

    /// Returns a file's value of each of these partition columns, as an array of one row.
    pub fn partition_of(&self, file: &InputFile, columns: &Schema) -> Result<Vec<ArrayRef>, Failure> {
        let texts = partition_columns::texts(file, columns, &self.partition_columns);
        let values = texts
            .and_then(|texts| partition_columns::parse(&texts, columns))
            .ok()
            .and_then(Option::from_iter);
        values.ok_or_else(|| {
            Failure::invalid(format!("{} does not have a value of every partition column", file.name()))
        })
    }

    /// Removes the files that the filter rules out.
    pub fn prune(&mut self, filter: &FileFilter) {
        if !self.partition_columns.names.is_empty() {
            self.retain(self.matching_partitions(filter));
        }
        if let Some(statistics) = &self.statistics {
            self.retain(statistics.matching_files(self, filter));
        }
    }

    fn matching_partitions(
        &self,
        &FileFilter { columns: wanted, may_match: pruning, .. }: &FileFilter,
    ) -> Vec<bool> {
        // The files of a partition are usually adjacent, so the filter runs once for all of them.
        let mut last = None;
        let may_match = |file| {
            let Ok(texts) = partition_columns::texts(&file, wanted, &self.partition_columns) else {
                return true;
            };
            if last.as_ref().is_none_or(|(last_texts, _)| *last_texts != texts) {
                let is_kept =
                    partition_columns::parse(&texts, wanted).map_or(true, |values| pruning(&values));
                last = Some((texts, is_kept));
            }
            last.as_ref().is_some_and(|(_, is_kept)| *is_kept)
        };
        self.files.iter().map(may_match).collect()
    }

    fn retain(&mut self, is_kept: Vec<bool>) {
        if is_kept.contains(&false) {
            let (files, size) = (self.files.len(), self.files.size());
            let mut is_kept = is_kept.into_iter();
            self.files.retain(|_| is_kept.next() != Some(false));
            self.partition_columns.pruned_files += (files - self.files.len()) as u64;
            self.partition_columns.pruned_bytes += ByteCount(size.0 - self.files.size().0);
        }
    }

    /// The partition columns, unless the table's format vouches for the types of every file.
    pub fn guarding_columns(&self) -> Vec<String> {
        if self.lake.is_some() { Vec::new() } else { self.partition_columns.names.clone() }
    }

    /// The columns whose use [fails](Self::check_columns) whichever files are read. A struct fails with any of its fields.
    pub fn refused_columns(&self) -> Vec<String> {
        let with_structs = |(name, _): &(String, Failure)| {
            let is_nested =
                |it: &&str| self.schema.field_with_name(it).is_ok_and(|it| it.data_type().is_nested());
            let structs = name.match_indices('.').map(|(dot, _)| &name[..dot]).filter(is_nested);
            Vec::from_iter(structs.chain([name.as_str()]).map(String::from))
        };
        self.checks.conflicts.iter().flat_map(with_structs).collect()
    }

    /// A scan would take half a text file for a whole one, so no task may get an unfinished upload.
    fn check_finished(&self) -> Result<(), Failure> {
        let unfinished = &self.checks.unfinished_files;
        let mut files = self.files.iter().take_while(|_| !unfinished.is_empty());
        files.find_map(|file| unfinished.get(&file.name()).cloned()).map_or(Ok(()), Err)
    }

    /// Fails if these columns cannot be read from the files that pruning has left. Call it before reading them.
    pub fn check_columns(&self, used: &Schema, open: &dyn FileOpener) -> Result<(), Failure> {
        self.check_finished()?;
        let nested = used.fields().iter().filter(|it| it.data_type().is_nested());
        let nested = Vec::from_iter(nested.map(|it| it.name().to_lowercase()));
        let is_used = |name: &String| {
            used.fields().find(name).is_some()
                || nested
                    .iter()
                    .any(|outer| is_within(&name.to_lowercase(), outer) && name.len() > outer.len())
        };
        let conflict =
            self.checks.conflicts.iter().find(|(name, _)| is_used(name)).map(|(_, failure)| failure);
        let mut unreadable =
            self.checks.unreadable_files.iter().filter(|(file, _)| self.files.iter().any(|it| it == *file));
        if let Some(failure) = unreadable.next().map(|(_, failure)| failure).or(conflict) {
            return Err(failure.clone());
        }
        self.check_headers()?;
        self.checks
            .text
            .check_columns(|name| is_used(name) && !self.partition_columns.names.contains(name))?;
        let untyped = Vec::from_iter(self.checks.untyped_columns.iter().filter(|name| is_used(name)));
        if untyped.is_empty() {
            return Ok(());
        }
        text::check_untyped(&self.files.to_vec(), self.format, &self.options, used, &untyped, open)
    }

    /// Returns a job's input with these of the table's files.
    pub fn input_of(&self, files: impl IntoIterator<Item = InputFile>, split_size: ByteCount) -> JobInput {
        JobInput {
            partition_columns: self.partition_columns.clone().into(),
            options: self.options.clone().into(),
            ..JobInput::new(self.format, files.into_iter().collect(), split_size)
        }
    }
}

/// Makes a job's input. It reads each uncompressed CSV file of more than one split from end to end.
pub fn build_input(
    table: &InputTable,
    split_size: ByteCount,
    open: &dyn FileOpener,
) -> Result<JobInput, Failure> {
    table.check_finished()?;
    let spacing = split_size.0.max(1);
    let is_large = |file: &InputFile| table.format != InputFormat::Parquet && file.size.0 / 3 * 2 > spacing;
    let text_files = table.files.iter().take_while(|_| table.format != InputFormat::Parquet);
    let large = Vec::from_iter(text_files.filter(is_large));
    if large.is_empty() {
        return Ok(JobInput { files: table.files.clone(), ..table.input_of([], split_size) });
    }
    let offsets = read_all(&large, open, |file, budget| {
        text::find_split_points(&file, table.format, &table.options.csv, spacing, budget)
    });
    let mut offsets = offsets?.into_iter();
    let files = table.files.iter().map(|file| match is_large(&file) {
        true => InputFile { split_offsets: offsets.next().expect("offsets for each"), ..file },
        false => file,
    });
    Ok(table.input_of(files, split_size))
}
