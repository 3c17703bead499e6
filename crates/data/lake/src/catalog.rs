//! A catalog that is attached under a name: an Iceberg REST catalog, or a folder of Delta tables.
//!
//! In a folder, the table `ns.t` is the subfolder `ns/t`, and `default.t` is `t`, as in Spark's warehouse. As there, every
//! spelling of a name means the folder in lower case.

use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use tidewater_datasource::{AllowedPaths, TableSpec, parallel_map_with};
use tidewater_types::{Failure, FailureKind};

use crate::delta::{DeltaWriter, LOG_FOLDER};
use crate::iceberg::{RestCatalog, is_rest_catalog};
use crate::storage;

pub const DEFAULT_NAMESPACE: &str = "default";
const ESCAPED_IN_OPTION: &AsciiSet = &CONTROLS.add(b'%').add(b'&');

#[derive(Clone)]
pub enum LakeCatalog {
    Rest(RestCatalog),
    Folder(String),
}

impl LakeCatalog {
    /// Takes a URL with the option `warehouse`, or a folder's path.
    pub fn parse(location: &str) -> Result<Self, Failure> {
        let mut spec = TableSpec::parse(location)?;
        let catalog = match is_rest_catalog(&spec.path) {
            true => Self::Rest(RestCatalog::new(&spec.path.clone(), spec.take("warehouse"))),
            false if spec.path.starts_with("sqlite:") || spec.path.starts_with("jdbc:") => {
                return Err(spec.invalid("only a REST catalog, or a folder of Delta tables, can be attached"));
            }
            false => Self::Folder(storage::normalize(spec.path.trim_end_matches('/'))?),
        };
        spec.finish("a catalog").map(|()| catalog)
    }

    /// The address of a REST catalog.
    pub fn uri(&self) -> Option<&str> {
        if let Self::Rest(catalog) = self { Some(&catalog.uri) } else { None }
    }

    /// Returns the path, with its options, of a table such as `namespace.table`. That table need not exist.
    pub fn table_path(&self, name: &str) -> Result<String, Failure> {
        self.check_name(name)?;
        Ok(match (self, name.split_once('.')) {
            (Self::Rest(RestCatalog { uri, warehouse }), _) => {
                let escaped = |text| utf8_percent_encode(text, ESCAPED_IN_OPTION);
                let warehouse =
                    warehouse.as_ref().map_or(String::new(), |it| format!("&warehouse={}", escaped(it)));
                format!("{name}#catalog={}{warehouse}", escaped(uri))
            }
            (Self::Folder(root), Some((namespace, table))) if !table.contains('.') => {
                format!("{}/{}#format=delta", folder_of(root, namespace), table.to_lowercase())
            }
            (Self::Folder(_), _) => {
                return Err(Failure::invalid(format!("{name}: a folder's schemas are not nested")));
            }
        })
    }

    /// A name becomes a part of a path, and must not change what the rest of that means.
    fn check_name(&self, name: &str) -> Result<(), Failure> {
        let is_plain = |part: &str| {
            let is_hidden = matches!(self, Self::Folder(_)) && part.starts_with('_');
            !(part.is_empty()
                || is_hidden
                || part.contains(|it: char| it.is_control() || "#/\\*?[]{}@".contains(it)))
        };
        match name.split('.').all(is_plain) {
            true => Ok(()),
            false => Err(Failure::invalid(format!("\"{name}\" cannot be a name in an attached catalog"))),
        }
    }

    pub fn namespaces(&self, allowed: &AllowedPaths) -> Result<Vec<String>, Failure> {
        match self {
            Self::Rest(catalog) => catalog.checked(allowed)?.namespaces(),
            Self::Folder(root) => {
                let mut names = self.subfolders(allowed, root, |folder| Ok(!is_table(allowed, folder)?))?;
                names.retain(|name| name != DEFAULT_NAMESPACE);
                Ok([vec![DEFAULT_NAMESPACE.into()], names].concat())
            }
        }
    }

    /// Returns their own names, without the namespace.
    pub fn tables(&self, allowed: &AllowedPaths, namespace: &str) -> Result<Vec<String>, Failure> {
        self.check_name(namespace)?;
        match self {
            Self::Rest(catalog) => catalog.checked(allowed)?.tables(namespace),
            Self::Folder(root) => self.subfolders(allowed, &folder_of(root, namespace), |folder| {
                let is_dropped = || match DeltaWriter::open_unchecked(folder, allowed) {
                    // A table whose log is damaged or not supported is listed, so that it can be asked why.
                    Err(failure) if failure.kind != FailureKind::Faults => Ok(false),
                    table => table.map(|it| it.is_dropped()),
                };
                Ok(is_table(allowed, folder)? && !is_dropped()?)
            }),
        }
    }

    fn subfolders(
        &self,
        allowed: &AllowedPaths,
        parent: &str,
        is_wanted: impl Fn(&str) -> Result<bool, Failure> + Sync,
    ) -> Result<Vec<String>, Failure> {
        let mut names = storage::subfolders(allowed, parent)?;
        names.retain(|name| {
            !name.contains('.') && *name == name.to_lowercase() && self.check_name(name).is_ok()
        });
        let if_wanted =
            |name: &String, (): &mut ()| Ok(is_wanted(&format!("{parent}/{name}"))?.then(|| name.clone()));
        parallel_map_with(&names, || (), if_wanted).map(|names| names.into_iter().flatten().collect())
    }

    /// Refuses a namespace that is the folder of a table, whose VACUUM would delete whatever is put there.
    fn check_namespace(&self, allowed: &AllowedPaths, namespace: &str) -> Result<(), Failure> {
        self.check_name(namespace)?;
        match self {
            Self::Folder(root)
                if is_table(allowed, root)? || is_table(allowed, &folder_of(root, namespace))? =>
            {
                Err(Failure::invalid(format!(
                    "the schema {namespace} would be within a Delta table at {root}"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Takes a name such as `namespace.table`. The tables of the default schema lie beside the other schemas, and must not take the
    /// folder of one.
    pub fn check_new_table(&self, allowed: &AllowedPaths, name: &str) -> Result<(), Failure> {
        let (namespace, table) = name.rsplit_once('.').unwrap_or((DEFAULT_NAMESPACE, name));
        self.check_namespace(allowed, namespace)?;
        let table = table.to_lowercase();
        match self {
            Self::Folder(root)
                if folder_of(root, namespace) == *root && is_schema(allowed, root, &table)? =>
            {
                Err(Failure::invalid(format!("the table {name} would take the folder of the schema {table}")))
            }
            _ => Ok(()),
        }
    }

    /// Returns false if it exists. In S3 a folder exists only once it has a table.
    pub fn create_namespace(&self, allowed: &AllowedPaths, namespace: &str) -> Result<bool, Failure> {
        self.check_namespace(allowed, namespace)?;
        match self {
            Self::Rest(catalog) => catalog.checked(allowed)?.create_namespace(namespace),
            Self::Folder(_) if self.namespaces(allowed)?.iter().any(|it| *it == namespace.to_lowercase()) => {
                Ok(false)
            }
            Self::Folder(root) => storage::create_folder(allowed, &folder_of(root, namespace)).map(|()| true),
        }
    }

    /// Returns false if it does not exist. It must be empty.
    pub fn drop_namespace(&self, allowed: &AllowedPaths, namespace: &str) -> Result<bool, Failure> {
        self.check_namespace(allowed, namespace)?;
        match self {
            Self::Rest(catalog) => catalog.checked(allowed)?.drop_namespace(namespace),
            Self::Folder(_)
                if !self.namespaces(allowed)?.iter().any(|it| *it == namespace.to_lowercase()) =>
            {
                Ok(false)
            }
            Self::Folder(root) => {
                let folder = folder_of(root, namespace);
                allowed.check(&folder)?;
                match folder != *root && std::fs::remove_dir(&folder).is_ok() {
                    true => Ok(true),
                    false => Err(Failure::invalid(format!(
                        "the schema {namespace} is the folder {folder}, which has files, if only those of dropped tables"
                    ))),
                }
            }
        }
    }
}

fn folder_of(root: &str, namespace: &str) -> String {
    let namespace = namespace.to_lowercase();
    if namespace == DEFAULT_NAMESPACE { root.into() } else { format!("{root}/{namespace}") }
}

/// A folder that has only what an unfinished creation of a table leaves is no schema.
fn is_schema(allowed: &AllowedPaths, root: &str, name: &str) -> Result<bool, Failure> {
    let folder = format!("{root}/{name}");
    if is_table(allowed, &folder)? || !storage::subfolders(allowed, root)?.iter().any(|it| it == name) {
        return Ok(false);
    }
    let is_leftover = |it: &String| {
        it == LOG_FOLDER || it.contains('=') || it.trim_start_matches('.').starts_with("tidewater-")
    };
    let within = storage::subfolders(allowed, &folder)?;
    Ok(within.is_empty() || !within.iter().all(is_leftover))
}

fn is_table(allowed: &AllowedPaths, folder: &str) -> Result<bool, Failure> {
    Ok(!storage::first_names(allowed, folder, LOG_FOLDER)?.is_empty())
}

#[test]
fn every_spelling_of_a_name_in_a_folder_is_one_table() {
    let path = |name| LakeCatalog::Folder("/Lake".into()).table_path(name).unwrap();
    assert_eq!(path("Sales.Orders"), "/Lake/sales/orders#format=delta");
    assert_eq!(path("DEFAULT.T"), "/Lake/t#format=delta");
}
