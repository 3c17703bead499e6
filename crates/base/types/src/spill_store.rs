//! What other layers know of a spill store.

use serde::{Deserialize, Serialize};

/// All objects are below a folder of this name, so a store may share a bucket or a mount with other data.
pub const SPILL_STORE_ROOT: &str = "tidewater-runs";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SpillStoreUse {
    /// The worker has no store, or it has been failing for too long.
    #[default]
    None,
    WhenNeeded,
    /// The operator wants every run of this worker saved.
    WriteThrough,
}

impl SpillStoreUse {
    pub fn is_usable(self) -> bool {
        self != Self::None
    }
}
