//! The script that creates a catalog's schemas, remembered tables, macros and views again.

use std::collections::{BTreeMap, BTreeSet};
use std::{io, panic, thread};

use tidewater_sql::{PLANNING_STACK_BYTES, TableName, summarize};
use tidewater_types::{Definition, Namespace, TEMPORARY_PREFIX};

/// A namespace, and a name in lower case.
type Key = (Namespace, String);

pub(crate) fn script(definitions: Vec<(String, Definition)>) -> io::Result<String> {
    let parser = thread::Builder::new().stack_size(PLANNING_STACK_BYTES).spawn(|| statements(definitions))?;
    Ok(parser.join().unwrap_or_else(|payload| panic::resume_unwind(payload)))
}

/// Each definition comes after those that it uses, since CREATE VIEW checks its query.
fn statements(mut definitions: Vec<(String, Definition)>) -> String {
    let is_schema = |(_, definition): &&(String, Definition)| *definition == Definition::Schema;
    let schemas = BTreeSet::from_iter(definitions.iter().filter(is_schema).map(|(name, _)| name.clone()));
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
    let mut script = String::new();
    while let Some((position, has_inputs)) = stack.pop() {
        let (name, definition) = &definitions[position];
        if has_inputs {
            // A text may end in a comment, so the semicolon has its own line.
            script += &(statement(name, definition, &schemas) + "\n;\n");
        } else if visited.insert(position) {
            stack.push((position, true));
            stack.extend(inputs_of(definition).iter().filter_map(|key| Some((*positions.get(key)?, false))));
        }
    }
    script
}

fn inputs_of(definition: &Definition) -> Vec<Key> {
    let summary = match definition {
        Definition::View(query) => summarize(query, &Default::default()).ok(),
        Definition::Macro { body, .. } => summarize(&format!("SELECT {body}"), &Default::default()).ok(),
        Definition::Location(_) | Definition::Schema => None,
    };
    let Some(summary) = summary else { return Vec::new() };
    let tables = summary.tables.iter().map(|key| (Namespace::Relations, TableName::from_key(key).joined()));
    let macros = summary.calls.into_iter().map(|name| (Namespace::Macros, name));
    tables.chain(macros).map(|(namespace, name)| (namespace, name.to_lowercase())).collect()
}

fn statement(name: &str, definition: &Definition, schemas: &BTreeSet<String>) -> String {
    let relation = match name.split_once('.').filter(|(schema, _)| schemas.contains(*schema)) {
        Some((schema, name)) => format!("{}.{}", identifier(schema), identifier(name)),
        None => identifier(name),
    };
    match definition {
        Definition::Schema => format!("CREATE SCHEMA IF NOT EXISTS {}", identifier(name)),
        Definition::Location(path) => {
            format!("CREATE TABLE IF NOT EXISTS {relation} LOCATION '{}'", path.replace('\'', "''"))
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
