//! The spill store (`--spill-store`): an S3 prefix or a shared folder that holds bytes of runs. It knows nothing about
//! what is in them.
//!
//! ```text
//! STORE/tidewater-runs/CLUSTER/JOB-VERSION/NONCE-TERM.PART   the parts of a blob
//!                                         /run-TERM.SERIAL   the manifest of a saved run, which lists its blobs
//! ```
//!
//! Nothing in the store is trusted, and nothing there is irreplaceable. A read that finds an object missing or wrong fails
//! as a bad disk would, so the run is recomputed. While the store does not answer, an error has the kind
//! [`std::io::ErrorKind::ResourceBusy`], and the caller may wait. After [`MAX_OUTAGE`] the worker goes on without it.
//!
//! | Module | Responsibility |
//! |---|---|
//! | `location` | One request to S3 or to the folder, with a timeout |
//! | `store` | A worker's access: the check at its start, and those during an outage |
//! | `health` | Whether the store takes reads and writes, and when it is given up |
//! | `transfers` | How long a slow request is waited for |
//! | `fault` | The errors that are the store's |
//! | `job` | The objects of one job, and the count of its requests |
//! | `blob` | Writing and reading a sequence of bytes as parts |
//! | `read_ahead` | Turning small reads into large requests |
//! | `cleanup` | Deleting objects in the background |

mod blob;
mod cleanup;
mod fault;
mod health;
mod job;
mod location;
mod read_ahead;
mod store;
#[cfg(test)]
mod tests;
mod transfers;

pub use blob::{Blob, BlobId, BlobWriter};
pub use fault::StoreFault;
pub use health::MAX_OUTAGE;
pub use job::JobFolder;
pub use location::StoreLocation;
pub use store::SpillStore;
