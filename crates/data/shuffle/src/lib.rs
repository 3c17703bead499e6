//! The shuffle service. It holds a worker's runs, serves them to other workers, and fetches the input of the
//! worker's own tasks. It moves opaque blocks, and knows nothing about what is in them.
//!
//! As in Spark, readers pull. A reduce task first asks its sources what their runs cover and how large each bucket
//! is ([`MapOutputStats`]), while a merge task learns that together with the data. A [`ShuffleFetcher`] then requests
//! *transfers* of about a mebibyte, each gathered from all the runs that one worker holds. A transfer is requested
//! only when there is a buffer for it, which gives backpressure: a slow reader costs its sources no memory.
//!
//! A task's own worker is a source like any other, except that no socket is used.
//!
//! | Module | Responsibility |
//! |---|---|
//! | `service` | The entry points for the rest of the worker |
//! | `fetch` | The order, buffers and delivery of one task's transfers |
//! | `reader`, `retry`, `redirect` | One attempt's requests, their retries, and sources that are replaced |
//! | `target`, `stats` | What a task must read, and what its sources report |
//! | `client`, `protocol` | One request to one source |
//! | `store`, `serve` | Holding runs, and answering requests for them |
//! | `copy` | Copying a whole run from another worker |
//! | `saved` | Saving runs in the spill store, and serving them from it |
//! | `restart` | Serving the runs that an earlier process has left |
//! | `link_meter`, `probe` | The measurements for detecting a slow link |

mod client;
mod copy;
mod fetch;
mod link_meter;
mod probe;
mod protocol;
mod reader;
mod redirect;
mod restart;
mod retry;
mod saved;
mod serve;
mod service;
mod stats;
mod store;
mod target;
#[cfg(test)]
mod tests;

pub use fetch::{EarlyFetcher, ShuffleFetcher, ShuffleTransfer};
pub use link_meter::{LinkMeter, LinkWindow};
pub use protocol::RunSegment;
pub use reader::AttemptHandle;
pub use redirect::RedirectLog;
pub use restart::KeptRun;
pub use service::ShuffleService;
pub use stats::MapOutputStats;
pub use store::{RunStore, StoredRun};

#[test]
fn the_formats_match_the_golden_files() {
    tidewater_golden::check("shuffle", |formats| {
        // Only probes cross between builds. The other requests are free to change, as long as `Probe` keeps
        // its position in the enum.
        formats.add_value(
            "probe",
            &protocol::ShuffleRequest::Probe { upload_bytes: 1000, download_bytes: 2000 },
        );
    });
}
