//! Resolves host names apart from the connections that need them.
//!
//! The system's resolver waits 5 s for a silent name server, which is longer than most callers wait for a connection. So
//! a lookup runs on its own thread, outlives its caller, and leaves its answer for the next one. Every use of a name
//! starts a lookup unless one is running, and the last good answer stands in only for one that is late or has failed.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::sync::{Semaphore, watch};

/// How long a lookup may take before the last good answer is used.
const FRESH_ANSWER_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_NAMES: usize = 4096;
const STACK_BYTES: usize = 256 << 10;
/// How glibc and musl describe `EAI_NONAME`. The standard library keeps only the text.
const NO_SUCH_NAME: [&str; 2] = ["not known", "does not resolve"];

static NAMES: Mutex<BTreeMap<String, Arc<watch::Sender<Name>>>> = Mutex::new(BTreeMap::new());
static THREADS: Semaphore = Semaphore::const_new(16);

#[derive(Default)]
struct Name {
    addresses: Vec<IpAddr>,
    last_error: String,
    is_resolving: bool,
}

/// Returns at least one address of a host, which may itself be an address. The caller must apply a timeout.
pub async fn resolve(host: &str) -> io::Result<Vec<IpAddr>> {
    if let Ok(address) = host.parse() {
        return Ok(vec![address]);
    }
    let name = entry(host);
    if name.borrow().addresses.is_empty() {
        look_up(host, &name).await;
    } else {
        let _ = tokio::time::timeout(FRESH_ANSWER_TIMEOUT, look_up(host, &name)).await;
    }
    let Name { addresses, last_error, .. } = &*name.borrow();
    if addresses.is_empty() { Err(io::Error::other(last_error.clone())) } else { Ok(addresses.clone()) }
}

fn entry(host: &str) -> Arc<watch::Sender<Name>> {
    let mut names = NAMES.lock().unwrap_or_else(PoisonError::into_inner);
    if names.len() >= MAX_NAMES && !names.contains_key(host) {
        names.pop_first();
    }
    names.entry(host.into()).or_default().clone()
}

/// Starts a lookup unless one is running, and waits for its end.
async fn look_up(host: &str, name: &Arc<watch::Sender<Name>>) {
    if !name.borrow().is_resolving {
        let permit = THREADS.acquire().await;
        if name.send_if_modified(|name| !std::mem::replace(&mut name.is_resolving, true)) {
            let (host, shared) = (host.to_owned(), name.clone());
            let thread = std::thread::Builder::new().name("dns".into()).stack_size(STACK_BYTES);
            let started = thread.spawn(move || {
                let answer = (host, 0).to_socket_addrs().map(|found| found.map(|it| it.ip()).collect());
                shared.send_modify(|name| name.record(answer));
                drop(permit);
            });
            if let Err(error) = started {
                name.send_modify(|name| name.record(Err(error)));
            }
        }
    }
    let _ = name.subscribe().wait_for(|name| !name.is_resolving).await;
}

impl Name {
    fn record(&mut self, answer: io::Result<Vec<IpAddr>>) {
        self.is_resolving = false;
        match answer {
            Ok(addresses) => self.addresses = addresses,
            Err(error) => {
                self.last_error = error.to_string();
                // The address of a name that was deleted may be given to another machine.
                if NO_SUCH_NAME.iter().any(|text| self.last_error.contains(text)) {
                    self.addresses.clear();
                }
            }
        }
    }
}
