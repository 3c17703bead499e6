//! The HTTP port: the monitoring page, its JSON API, Prometheus metrics and health probes.
//!
//! One task (`poller`) polls the leader about once a second, and every
//! route but those of `requests` answers from the cached result and reports its age. So open pages put no load on the leader, and the
//! page still works while there is no leader.
//!
//! The page's static files in `page/` are compiled in, and it may load nothing from other
//! origins.

mod api;
mod auth;
mod autoscaling;
mod metrics;
mod poller;
mod requests;
mod view;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderValue, StatusCode};
use axum::response::Response;
use axum::routing::get;
use axum::{Extension, Router, middleware};
use tower_http::limit::RequestBodyLimitLayer;
use tower_http::set_header::SetResponseHeaderLayer;
use tower_http::timeout::TimeoutLayer;

use self::poller::ClusterPoller;
use crate::Gateway;

/// The only body is the sign-in form's.
const MAX_BODY_BYTES: usize = 8 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Trusted types make the browser itself refuse any string as markup, so user data can only ever be text.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

const HTML: &str = "text/html; charset=utf-8";
const CSS: &str = "text/css; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 15] = [
    ("/", HTML, include_str!("page/index.html")),
    ("/icon.svg", "image/svg+xml", include_str!("page/icon.svg")),
    ("/theme.css", CSS, include_str!("page/theme.css")),
    ("/page.css", CSS, include_str!("page/page.css")),
    ("/charts.css", CSS, include_str!("page/charts.css")),
    ("/main.js", SCRIPT, include_str!("page/main.js")),
    ("/dom.js", SCRIPT, include_str!("page/dom.js")),
    ("/format.js", SCRIPT, include_str!("page/format.js")),
    ("/alerts.js", SCRIPT, include_str!("page/alerts.js")),
    ("/overview.js", SCRIPT, include_str!("page/overview.js")),
    ("/job.js", SCRIPT, include_str!("page/job.js")),
    ("/graph.js", SCRIPT, include_str!("page/graph.js")),
    ("/actions.js", SCRIPT, include_str!("page/actions.js")),
    ("/stages.js", SCRIPT, include_str!("page/stages.js")),
    ("/workers.js", SCRIPT, include_str!("page/workers.js")),
];

/// Builds the routes and starts polling the cluster, which continues until the runtime stops.
pub fn router(gateway: Arc<Gateway>) -> Router {
    let files = FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        router.route(path, get(move || async move { ([(CONTENT_TYPE, kind)], text) }))
    });
    let header = |name, value| SetResponseHeaderLayer::if_not_present(name, HeaderValue::from_static(value));
    files
        .route("/api/overview", get(api::overview).layer(Extension(Arc::<api::OverviewCache>::default())))
        .route("/api/jobs/{id}", get(api::job).delete(requests::cancel))
        .route("/api/search", get(api::search))
        .route("/api/columns", get(requests::columns))
        .layer(Extension(gateway.clone()))
        .route("/metrics", get(scrape))
        .fallback((StatusCode::NOT_FOUND, "there is nothing here: the page is at /\n"))
        // Whatever is routed above this line needs the token, and only the probes are below it.
        .layer(middleware::from_fn_with_state(auth::Sessions::new(gateway.users.clone()), auth::authenticate))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(readiness))
        .layer(RequestBodyLimitLayer::new(MAX_BODY_BYTES))
        .layer(TimeoutLayer::with_status_code(StatusCode::REQUEST_TIMEOUT, REQUEST_TIMEOUT))
        .layer(header(CONTENT_SECURITY_POLICY, POLICY))
        .layer(header(X_CONTENT_TYPE_OPTIONS, "nosniff"))
        .layer(header(REFERRER_POLICY, "same-origin"))
        .layer(header(CACHE_CONTROL, "no-store"))
        .with_state(ClusterPoller::start(gateway.client.clone()))
}

async fn scrape(State(poller): State<Arc<ClusterPoller>>) -> Result<Response, StatusCode> {
    metrics::render(&poller.view(), &poller.counters)
}

/// This route needs no token, so its response must not reveal any address.
async fn readiness(State(poller): State<Arc<ClusterPoller>>) -> (StatusCode, &'static str) {
    match poller.view().is_current() {
        true => (StatusCode::OK, "ok\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "no leader answers\n"),
    }
}
