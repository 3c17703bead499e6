//! A blocking client for S3, or for any store that speaks its protocol.
//!
//! An [`S3Url`] names an object or a prefix, and has the methods that read and write it. The endpoint and the
//! credentials come only from this process's `AWS_*` environment, so a plan can neither carry a secret nor point a
//! worker at another server. The `object_store` crate signs and retries the requests.
//!
//! - Every call but [`S3Object::download`] blocks, so none may be made on a thread of an asynchronous runtime.
//! - Every call times out if the store is silent, but no transfer does for being slow. It returns its result, or an [`S3Error`] once its retries have run out.
//! - A read returns bytes of the version that was listed, or fails.
//! - A process that never uses S3 starts no thread, and loads none of this code's pages.

mod bucket;
mod deletion_reply;
mod error;
mod hedge;
mod http;
mod listing;
mod listing_page;
mod pace;
mod read;
mod redact;
mod region;
mod renewal;
mod retry;
mod role;
mod scratch;
mod sending;
mod settings;
mod signing;
mod traffic;
mod uploads;
mod url;
mod write;

pub use bucket::{close_idle_connections, use_one_thread};
pub use error::{Result, S3Error, S3ErrorKind};
pub use listing::Pages;
pub use read::{FolderListing, ListedObject, S3Object};
pub use redact::{without_passwords, without_secrets};
pub use retry::{RETRY_WINDOW, retry_while};
pub use scratch::{PATIENCE_INTERVAL, Patience};
pub use traffic::take_traffic;
pub use url::S3Url;
pub use write::MultipartWriter;
