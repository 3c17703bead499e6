//! Bounds the memory of all calls together.
//!
//! A call holds its request while it waits for a permit, and its reply until the client reads it. Each is small, but
//! there may be thousands. So a call pays for its request's bytes as they arrive, and is refused if none are left.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use futures::StreamExt;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::Status;

/// With the default number of queries, a statement of the greatest length can wait on each of the port's connections.
const SPARE_BYTES: usize = 8 << 20;
const BYTES_PER_QUERY: usize = 2 << 20;
/// A call's task and buffers.
const BYTES_PER_CALL: usize = 8 << 10;
/// What a header takes besides its name and its value.
const BYTES_PER_HEADER: usize = 128;

#[derive(Clone)]
pub struct RequestBudget(Arc<Semaphore>);

/// What one call has taken. It is returned when the last clone is dropped.
#[derive(Clone)]
pub struct Reservation {
    budget: RequestBudget,
    permits: Arc<Mutex<Option<OwnedSemaphorePermit>>>,
}

impl RequestBudget {
    pub fn new(max_queries: u16) -> Self {
        Self(Arc::new(Semaphore::new(SPARE_BYTES + BYTES_PER_QUERY * usize::from(max_queries))))
    }
}

impl Reservation {
    pub fn grow(&self, bytes: usize) -> Result<(), Status> {
        let permit = self.budget.0.clone().try_acquire_many_owned(bytes.try_into().unwrap_or(u32::MAX));
        let permit = permit.map_err(|_| {
            Status::resource_exhausted("the gateway is busy with too many requests: try again later")
        })?;
        match &mut *self.permits.lock() {
            Some(held) => held.merge(permit),
            none => *none = Some(permit),
        }
        Ok(())
    }
}

/// Runs a call with a [`Reservation`] among its extensions, which lasts until its reply has been sent.
pub async fn reserve(State(budget): State<RequestBudget>, mut request: Request, next: Next) -> Response {
    let reservation = Reservation { budget, permits: Arc::default() };
    let headers =
        request.headers().iter().map(|(name, value)| BYTES_PER_HEADER + name.as_str().len() + value.len());
    if let Err(refusal) = reservation.grow(BYTES_PER_CALL + headers.sum::<usize>()) {
        return refusal.into_http();
    }
    request.extensions_mut().insert(reservation.clone());
    let payer = reservation.clone();
    let request = request.map(|body| {
        Body::from_stream(body.into_data_stream().map(move |chunk| {
            let chunk = chunk.map_err(|error| Status::from_error(error.into_inner()))?;
            payer.grow(chunk.len()).map(|()| chunk)
        }))
    });
    let hold = move |frame| {
        let _held = &reservation;
        frame
    };
    next.run(request).await.map(|body| Body::new(body.map_frame(hold)))
}
