//! The version of the catalog.

use serde::{Deserialize, Serialize};

/// An index in the replicated log. It also identifies the version of a table that was published there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CatalogVersion(pub u64);
