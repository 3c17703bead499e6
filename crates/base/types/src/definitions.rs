//! What a cluster remembers by name besides its own tables: views, the paths of outside tables, macros and schemas.
//!
//! A table or a view in a schema other than the default one has the name `schema.name`.

use serde::{Deserialize, Serialize};

/// The start of the name of each client's schema for temporary tables. The leader drops such a schema when its client
/// falls silent.
pub const TEMPORARY_PREFIX: &str = "tidewater_temporary_";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Definition {
    /// The text of a query.
    View(String),
    /// A table's path, as `--table` takes it.
    Location(String),
    /// The text of an expression.
    Macro {
        parameters: Vec<String>,
        body: String,
    },
    Schema,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObjectKind {
    Table,
    View,
    Macro,
    Schema,
}

/// No two objects of one namespace have the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Namespace {
    /// Tables of both kinds, and views.
    Relations,
    Macros,
    Schemas,
}

/// Where a new name is meant to be. A name in the default schema may have a dot too, so its text does not tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NameScope {
    /// In the schema before its first dot if there is one, and else in the default schema.
    #[default]
    Either,
    DefaultSchema,
    /// In the schema before its first dot, which must exist.
    OwnSchema,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameChange {
    pub name: String,
    pub action: NameAction,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NameAction {
    /// Only an object of the same kind is ever replaced, and never one that has rows.
    Define { definition: Definition, replaces: bool },
    /// A schema that is not empty is dropped only if this `cascades`.
    Drop { kind: ObjectKind, cascades: bool },
    /// Renames a table or a view.
    Rename { to: String },
}

impl Definition {
    pub fn kind(&self) -> ObjectKind {
        match self {
            Self::View(_) => ObjectKind::View,
            Self::Location(_) => ObjectKind::Table,
            Self::Macro { .. } => ObjectKind::Macro,
            Self::Schema => ObjectKind::Schema,
        }
    }
}

impl ObjectKind {
    pub fn namespace(self) -> Namespace {
        match self {
            Self::Table | Self::View => Namespace::Relations,
            Self::Macro => Namespace::Macros,
            Self::Schema => Namespace::Schemas,
        }
    }

    pub fn word(self) -> &'static str {
        match self {
            Self::Table => "table",
            Self::View => "view",
            Self::Macro => "macro",
            Self::Schema => "schema",
        }
    }
}

impl NameAction {
    pub fn kind(&self) -> ObjectKind {
        match self {
            Self::Define { definition, .. } => definition.kind(),
            Self::Drop { kind, .. } => *kind,
            Self::Rename { .. } => ObjectKind::Table,
        }
    }
}
