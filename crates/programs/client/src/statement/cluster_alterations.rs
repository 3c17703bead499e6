//! ALTER TABLE and COMMENT ON for a cluster table. Its files must all have its columns, so it is replaced by a query of itself.

use arrow::datatypes::{Field, Schema, SchemaRef};
use tidewater_control::protocol::CatalogEntry;
use tidewater_datasource::decode_schema;
use tidewater_sql::{
    DeclaredType, PARTITION_PROPERTY, STAYS_LAST, StatementKind, StatementSummary, declare_like,
};
use tidewater_types::{Alteration, Failure, TableDescription};

use super::CheckedQuery;
use crate::Result;
use crate::written_types::{description_in, with_description};

impl CheckedQuery {
    /// Puts that query in the statement's place, if the statement alters a cluster table in a way that it can.
    pub(super) async fn restate_alteration(&mut self) -> Result<()> {
        let is_in_utc = self.environment.time_zone.as_ref().is_none_or(|it| it.eq_ignore_ascii_case("UTC"));
        let rewrite = if is_in_utc { &self.summary.rewrite } else { &self.summary.rewrite_outside_utc };
        let (StatementKind::Alter { .. }, Some(rewrite), None) = (self.kind(), rewrite, &self.lake_path)
        else {
            return Ok(());
        };
        let name = self.target_name().expect("it has a table");
        let Some((stored, CatalogEntry::Table(_))) = self.names.find_target(&name)? else { return Ok(()) };
        let temporary = if self.names.is_temporary(stored) { "TEMPORARY " } else { "" };
        self.expanded = format!("CREATE OR REPLACE {temporary}TABLE {rewrite}");
        self.summary = self.planner.summarize(&self.expanded, self.environment.names()).await?;
        self.locate_tables()
    }

    pub(super) fn is_restated_alteration(&self) -> bool {
        matches!(
            (&self.given_summary.kind, self.kind()),
            (StatementKind::Alter { .. }, StatementKind::CreateTable { .. })
        )
    }

    /// Returns the schema to store with a new cluster table, if that is more than the `result` has.
    pub(super) fn described(&self, result: &Schema) -> Result<Option<SchemaRef>, Failure> {
        let StatementSummary { kind, description: given, declared_types, .. } = &self.given_summary;
        if tidewater_lake::keeps_definition(given) {
            return self.with_kept_definition(result).map(Some);
        }
        let (StatementKind::Alter { alteration, .. }, Some(table)) =
            (kind, self.tables.first().and_then(|it| it.snapshot()))
        else {
            return Ok(
                (*given != TableDescription::default()).then(|| with_description(result, given).into())
            );
        };
        let old = decode_schema(&table.manifest().schema)?;
        let mut fields = Vec::from_iter(result.fields().iter().map(|it| Field::clone(it)));
        let (kept, added) = fields.split_at_mut(result.fields().len() - declared_types.len());
        kept.iter_mut().zip(old.fields()).for_each(|(field, old)| declare_like(field, old));
        added
            .iter_mut()
            .zip(declared_types)
            .for_each(|(field, declared)| declared.iter().for_each(|it| it.record_in(field)));
        let mut description = description_in(&old);
        description.column_comments.extend(given.column_comments.clone());
        alter(&mut description, alteration, &old)?;
        Ok(Some(
            with_description(&Schema::new_with_metadata(fields, result.metadata().clone()), &description)
                .into(),
        ))
    }

    /// For a replacement that reads its own table, and changes only its columns and rows.
    fn with_kept_definition(&self, result: &Schema) -> Result<SchemaRef, Failure> {
        let name = self.target.as_ref().map(|it| &it.name);
        let mut tables = self.tables.iter().filter_map(|it| it.snapshot());
        let table = tables.find(|it| name.is_some() && it.name.as_ref() == name).ok_or_else(|| {
            Failure::invalid("only a replacement that reads its own table can keep its definition")
        })?;
        let old = decode_schema(&table.manifest().schema)?;
        for field in result.fields() {
            let declared = old.field_with_name(field.name()).ok().and_then(DeclaredType::of);
            if let Some(length @ (DeclaredType::Char(_) | DeclaredType::Varchar(_))) = declared
                && field.data_type().is_string()
                && DeclaredType::of(field) != declared
            {
                return Err(Failure::invalid(format!(
                    "a query cannot be held to the {length} of \"{}\": use ALTER TABLE, or replace the table",
                    field.name()
                )));
            }
        }
        let has_column = |name: &str| result.fields().iter().any(|it| it.name().to_lowercase() == name);
        let mut description = description_in(&old);
        description.column_comments.retain(|name, _| has_column(name));
        description.properties.retain(|key, _| key.strip_prefix(PARTITION_PROPERTY).is_none_or(has_column));
        Ok(with_description(result, &description).into())
    }

    /// A query would give a second column of one name another name, and put a new one after the partition columns.
    pub(super) fn check_added_columns(&self) -> Result<(), Failure> {
        let (StatementKind::Alter { .. }, Some(table)) =
            (&self.given_summary.kind, self.tables.first().and_then(|it| it.snapshot()))
        else {
            return Ok(());
        };
        let mut names = Vec::from_iter(table.schema().fields().iter().map(|it| it.name().to_lowercase()));
        if let Some((_, name)) = names.iter().enumerate().find(|(at, it)| names[..*at].contains(it)) {
            return Err(Failure::invalid(format!(
                "the table has two columns called \"{name}\", and altering it would rename one"
            )));
        }
        let stays_last =
            |(key, place): (&String, &String)| key.starts_with(PARTITION_PROPERTY) && place == STAYS_LAST;
        if !self.given_summary.added_columns.is_empty()
            && description_in(&table.schema()).properties.iter().any(stays_last)
        {
            return Err(Failure::invalid(
                "Spark would add the columns before the table's partition columns, and an INSERT would then mean others: use \
                 CREATE OR REPLACE TABLE … PARTITIONED BY … AS SELECT",
            ));
        }
        for name in &self.given_summary.added_columns {
            if names.contains(&name.to_lowercase()) {
                return Err(Failure::invalid(format!("the table has a column \"{name}\" already")));
            }
            names.push(name.to_lowercase());
        }
        Ok(())
    }
}

fn alter(description: &mut TableDescription, alteration: &Alteration, table: &Schema) -> Result<(), Failure> {
    match alteration {
        Alteration::Comment { column: None, text } => description.comment.clone_from(text),
        Alteration::Comment { column: Some(name), text } => {
            if !table.fields().iter().any(|it| it.name().to_lowercase() == name.to_lowercase()) {
                return Err(Failure::invalid(format!("the table has no column \"{name}\"")));
            }
            description.column_comments.remove(&name.to_lowercase());
            description.column_comments.extend(text.clone().map(|text| (name.to_lowercase(), text)));
        }
        Alteration::SetProperties(properties) => description.properties.extend(properties.clone()),
        Alteration::UnsetProperties { keys, must_exist } => {
            for key in keys {
                if description.properties.remove(key).is_none() && *must_exist {
                    return Err(Failure::invalid(format!("the table has no property {key}")));
                }
            }
        }
        _ => {}
    }
    Ok(())
}
