//! The HTTP port.

use std::sync::Arc;

use axum::Router;

use crate::Gateway;

pub fn router(gateway: Arc<Gateway>) -> Router {
    Router::new().with_state(gateway)
}
