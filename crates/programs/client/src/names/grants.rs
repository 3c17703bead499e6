//! The schemas that one user of a gateway may use.
//!
//! A name is judged by its [`Place`] alone, before it is looked up, so that no refusal shows whether a table exists. Each table that a view
//! brings in is judged too, so a view grants nothing.

use tidewater_sql::{CATALOG, INFORMATION_SCHEMA, SCHEMA, TableName};
use tidewater_types::Failure;

use super::attached::Place;
use crate::QueryEnvironment;

/// Each schema is like `sales`, or like `lake.sales` in an attached catalog.
#[derive(Clone, Debug, Default)]
pub struct Grants {
    pub read: Vec<String>,
    /// These may be read too.
    pub write: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Access {
    Read,
    Write,
}

impl QueryEnvironment {
    /// Returns the environment of a user who has only these grants. A path could lead to any table, so that user can name none.
    pub fn restricted_to(&self, grants: &Grants) -> Self {
        let path_access = self.path_access.min(crate::PathAccess::Remembered);
        Self { grants: Some(grants.clone()), path_access, ..self.clone() }
    }

    /// The cluster's schemas, and the names of catalogs, are the same in any case. An attached catalog's namespaces are not.
    pub(crate) fn allows_schema(&self, catalog: &str, schema: &str, access: Access) -> bool {
        let is_same = |granted: &String| match granted.split_once('.') {
            Some((own, namespace)) if catalog != CATALOG => {
                own.to_lowercase() == catalog && namespace == schema
            }
            Some(_) => false,
            None => catalog == CATALOG && granted.to_lowercase() == schema,
        };
        self.grants.as_ref().is_none_or(|it| {
            it.write.iter().any(is_same) || access == Access::Read && it.read.iter().any(is_same)
        })
    }

    pub(crate) fn check_schema(&self, catalog: &str, schema: &str, access: Access) -> Result<(), Failure> {
        let verb = if access == Access::Read { "read" } else { "write to" };
        let prefix = if catalog == CATALOG { String::new() } else { format!("{catalog}.") };
        match self.allows_schema(catalog, schema, access) {
            true => Ok(()),
            false => Err(Failure::invalid(format!("this user may not {verb} the schema {prefix}{schema}"))),
        }
    }

    pub(crate) fn check_access(&self, table: &TableName, access: Access) -> Result<(), Failure> {
        match self.place_of(table) {
            Place::Attached { catalog, namespace } => self.check_schema(&catalog.name, namespace, access),
            Place::Cluster
                if access == Access::Read
                    && table.schema.as_deref() == Some(INFORMATION_SCHEMA)
                    && super::is_information_view(&table.name) =>
            {
                Ok(())
            }
            Place::Cluster => {
                self.check_stored(&table.joined(), access)?;
                // A new table `"s.t"` is in the default schema.
                match (&table.schema, access) {
                    (None, Access::Write) => self.check_schema(CATALOG, SCHEMA, access),
                    _ => Ok(()),
                }
            }
        }
    }

    /// Takes a name as the cluster's catalog spells it. The cluster takes `"s.t"` for the table `t` of the schema `s`.
    pub(super) fn check_stored(&self, name: &str, access: Access) -> Result<(), Failure> {
        self.check_schema(CATALOG, &name.split_once('.').map_or(SCHEMA, |it| it.0).to_lowercase(), access)
    }
}
