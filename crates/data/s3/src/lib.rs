//! Objects in S3, or in any store that speaks its protocol.
//!
//! A [`S3Url`] names an object or a prefix, and has the calls that read and write it. The endpoint and
//! the credentials come from this process's `AWS_*` environment and nowhere else, so a plan cannot
//! carry a secret, nor point a worker at another server. `object_store` signs and retries.
//!
//! - Every call blocks, so none may be made on an asynchronous runtime's own threads.
//! - Every call ends: with its answer, or with an [`S3Error`] once its retries have run out.
//! - A read gives bytes of the version that was listed, or fails.
//! - A process that names no object starts no thread, and touches none of this code's pages.

mod bucket;
mod error;
mod read;
mod url;
mod write;

pub use error::{S3Error, S3ErrorKind, Result};
pub use read::{FolderListing, ListedObject, S3Object};
pub use url::S3Url;
