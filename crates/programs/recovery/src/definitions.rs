//! The script that creates a catalog's schemas, remembered tables, macros and views again.

use std::collections::{BTreeMap, BTreeSet};
use std::{io, panic, thread};

use tidewater_sql::{AS_REMEMBERED, PLANNING_STACK_BYTES, TableName, TableRef, summarize};
use tidewater_types::{Definition, Namespace, TEMPORARY_PREFIX};

/// A namespace, and a name in lower case.
type Key = (Namespace, String);

pub(crate) fn script(definitions: Vec<(String, Definition)>) -> io::Result<String> {
    let parser = thread::Builder::new().stack_size(PLANNING_STACK_BYTES).spawn(|| statements(definitions))?;
    Ok(parser.join().unwrap_or_else(|payload| panic::resume_unwind(payload)))
}

pub(crate) fn schemas_in(definitions: &[(String, Definition)]) -> BTreeSet<String> {
    definitions.iter().filter(|it| it.1 == Definition::Schema).map(|(name, _)| name.clone()).collect()
}

/// `table put a.b` would create the schema `a`, and `table put public.b` would mean `b`.
pub(crate) fn put_as(name: &str, schemas: &BTreeSet<String>) -> String {
    let loses_prefix =
        || TableName::from_argument(name).joined().split('.').count() < name.split('.').count();
    match TableName::schema_in(name) {
        Some(schema) if !schemas.contains(&schema) => identifier(name),
        _ if loses_prefix() => identifier(name),
        _ => name.into(),
    }
}

/// Each definition comes after those that it uses, since CREATE VIEW checks its query. Those that need files outside the cluster
/// come last, so that a folder which is gone stops none of the others.
fn statements(mut definitions: Vec<(String, Definition)>) -> String {
    let schemas = schemas_in(&definitions);
    definitions.retain(|(name, _)| {
        let first = name.split('.').next().unwrap_or_default();
        !(first.starts_with(TEMPORARY_PREFIX) && schemas.contains(first))
    });
    definitions.sort_by_key(|(_, definition)| *definition != Definition::Schema);
    let key_of =
        |(name, definition): &(String, Definition)| (definition.kind().namespace(), name.to_lowercase());
    let positions = BTreeMap::from_iter(definitions.iter().map(key_of).zip(0..));
    let mut visited = BTreeSet::new();
    let mut stack = Vec::from_iter((0..definitions.len()).rev().map(|position| (position, false)));
    let mut needing_files = BTreeSet::new();
    let mut parts = [String::new(), String::new()];
    while let Some((position, has_inputs)) = stack.pop() {
        let (name, definition) = &definitions[position];
        let (keys, has_path) = inputs_of(definition);
        let mut inputs = keys.iter().filter_map(|key| positions.get(key).copied());
        if has_inputs {
            let needs_files = has_path || inputs.any(|it| needing_files.contains(&it));
            needing_files.extend(needs_files.then_some(position));
            // A text may end in a comment, so the semicolon has its own line.
            parts[usize::from(needs_files)] += &(statement(name, definition, &schemas) + "\n;\n");
        } else if visited.insert(position) {
            stack.push((position, true));
            stack.extend(inputs.map(|it| (it, false)));
        }
    }
    parts.concat()
}

/// Also returns whether it names a path.
fn inputs_of(definition: &Definition) -> (Vec<Key>, bool) {
    let summary = match definition {
        Definition::View(query) => summarize(query, &Default::default()).ok(),
        Definition::Macro { body, .. } => summarize(&format!("SELECT {body}"), &Default::default()).ok(),
        Definition::Location(_) | Definition::Schema => None,
    };
    let Some(summary) = summary else { return (Vec::new(), matches!(definition, Definition::Location(_))) };
    let keys = summary.tables.iter().map(|key| TableRef::split_moment(key).0);
    let has_path = keys.clone().any(|key| matches!(TableRef::from_key(key), TableRef::Path(_)));
    let tables = keys.map(|key| (Namespace::Relations, TableName::from_key(key).joined()));
    let macros = summary.calls.into_iter().map(|name| (Namespace::Macros, name));
    (tables.chain(macros).map(|(namespace, name)| (namespace, name.to_lowercase())).collect(), has_path)
}

fn statement(name: &str, definition: &Definition, schemas: &BTreeSet<String>) -> String {
    let relation = match name.split_once('.').filter(|(schema, _)| schemas.contains(*schema)) {
        Some((schema, name)) => format!("{}.{}", identifier(schema), identifier(name)),
        None => identifier(name),
    };
    match definition {
        Definition::Schema => format!("CREATE SCHEMA IF NOT EXISTS {}", identifier(name)),
        Definition::Location(path) => {
            format!(
                "CREATE TABLE IF NOT EXISTS {relation} {AS_REMEMBERED} LOCATION '{}'",
                path.replace('\'', "''")
            )
        }
        Definition::Macro { parameters, body } => {
            let parameters = Vec::from_iter(parameters.iter().map(|it| identifier(it))).join(", ");
            format!("CREATE MACRO IF NOT EXISTS {}({parameters}) AS {body}", identifier(name))
        }
        Definition::View(query) => format!("CREATE VIEW IF NOT EXISTS {relation} AS {query}"),
    }
}

fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

#[test]
fn a_name_gets_quotes_if_its_dot_would_be_misread() {
    let schemas = BTreeSet::from(["s".into()]);
    let names = ["t", "s.t", "scans.2026", "a.b", "public.t", "tidewater.s.t"].map(|it| put_as(it, &schemas));
    assert_eq!(names, ["t", "s.t", "scans.2026", "\"a.b\"", "\"public.t\"", "\"tidewater.s.t\""]);
}
