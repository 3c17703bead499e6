//! The calls of Iceberg's [REST catalog protocol](https://iceberg.apache.org/rest-catalog-spec/) that load, create and change one table.
//!
//! Credentials come only from the environment, so that a table's path never holds a secret. A reply may hold keys for S3 or
//! a token, so a message quotes nothing of it but its status and the type of its error.

use std::collections::HashMap;
use std::error::Error;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use iceberg::spec::TableMetadataRef;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::redirect::Policy;
use reqwest::{Client, Method, RequestBuilder, StatusCode};
use rustls::{ClientConfig, RootCertStore};
use serde_json::Value;
use serde_json::value::RawValue;
use tidewater_datasource::AllowedPaths;
use tidewater_s3::{retry_while, without_secrets};
use tidewater_types::{Cause, Failure, FailureKind};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The library divides this among a name's addresses.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const TOKEN_VARIABLE: &str = "TIDEWATER_ICEBERG_TOKEN";
const CREDENTIAL_VARIABLE: &str = "TIDEWATER_ICEBERG_CREDENTIAL";
const OAUTH2_ERRORS: [&str; 6] = [
    "invalid_request",
    "invalid_client",
    "invalid_grant",
    "unauthorized_client",
    "unsupported_grant_type",
    "invalid_scope",
];
/// What is escaped in a segment of a URL's path: all but the unreserved characters of RFC 3986.
const ESCAPED_IN_URL: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

pub(crate) fn is_rest_catalog(uri: &str) -> bool {
    uri.starts_with("http://") || uri.starts_with("https://")
}

/// Each call signs in anew, since a token may expire while a job runs.
#[derive(Clone)]
pub struct RestCatalog {
    pub(crate) uri: String,
    pub(crate) warehouse: Option<String>,
}

#[derive(Clone)]
pub(super) struct RestTable {
    pub catalog: RestCatalog,
    /// Like `namespace.table`.
    pub name: String,
}

pub(super) enum CommitReply {
    Confirmed,
    Conflict,
    Refused(Failure),
    /// The commit may have taken effect, or may yet.
    Unconfirmed(Failure),
}

pub(super) enum CallError {
    /// The type is like `NoSuchTableException`, or like OAuth2's `invalid_scope`.
    Status(StatusCode, String),
    Connection(reqwest::Error),
    BadReply(&'static str),
    /// The error of an earlier request that every call needs, which the text names.
    Before(&'static str, Box<CallError>),
}

pub(super) struct Session {
    pub client: Client,
    token: Option<String>,
    /// The catalog's own settings.
    settings: HashMap<String, String>,
}

impl RestTable {
    pub fn new(
        allowed: &AllowedPaths,
        uri: &str,
        warehouse: Option<String>,
        name: &str,
    ) -> Result<Self, Failure> {
        let catalog = RestCatalog::new(uri, warehouse).checked(allowed)?.clone();
        super::catalog::split_name(name).map(|_| Self { catalog, name: name.into() })
    }

    /// Returns `None` if there is no such table. `reference` is the tag or the branch that will be looked up, if any.
    pub fn load(&self, reference: Option<&str>) -> Result<Option<TableMetadataRef>, Failure> {
        let load = async |session: &Session| match session.send(session.client.get(self.url(session))).await {
            Err(CallError::Status(StatusCode::NOT_FOUND, _)) => Ok(None),
            reply => reply.map(Some),
        };
        self.call("load", load)?.map(|reply| self.metadata_in(&reply, reference)).transpose()
    }

    /// Has the catalog work out the metadata of a new table, which exists only once that is committed.
    pub fn stage(&self, mut request: Value) -> Result<TableMetadataRef, Failure> {
        request["name"] = self.name.rsplit('.').next().into();
        request["stage-create"] = true.into();
        let create = async |session: &Session| match session
            .change(Method::POST, self.tables_url(session), Some(&request))
            .await
        {
            Err(CallError::Status(StatusCode::CONFLICT, _)) => Ok(None),
            reply => reply.map(Some),
        };
        let exists = || Failure::invalid(self.message("create", "the name is taken")).because(Cause::Exists);
        self.metadata_in(&self.call("create", create)?.ok_or_else(exists)?, None)
    }

    fn metadata_in(&self, reply: &[u8], reference: Option<&str>) -> Result<TableMetadataRef, Failure> {
        let fields: HashMap<String, &RawValue> = serde_json::from_slice(reply).unwrap_or_default();
        if fields.get("read-restrictions").is_some_and(|it| restricts_reads(it.get())) {
            let why =
                "it requires row filters or column masks (read-restrictions), which Tidewater cannot apply";
            return Err(Failure::invalid(self.message("load", why)));
        }
        let json = fields.get("metadata").ok_or_else(|| {
            self.catalog.failure(&self.task("load"), &CallError::BadReply("it has no metadata"))
        })?;
        let origin = format!("the catalog's description of {}", self.name);
        Ok(super::metadata_file::parse(json.get().into(), &origin, reference)?.into())
    }

    /// Sends a commit, which may add a snapshot, as [`Self::send_once`] does.
    pub fn commit(&self, request: &Value, snapshot_id: Option<&Value>) -> Result<CommitReply, Failure> {
        self.send_once("change", async |session| {
            let reply = parse_json(&session.change(Method::POST, self.url(session), Some(request)).await?)?;
            let mut snapshots = reply["metadata"]["snapshots"].as_array().into_iter().flatten();
            match snapshot_id.is_none_or(|id| snapshots.any(|snapshot| snapshot["snapshot-id"] == *id)) {
                true => Ok(()),
                false => Err(CallError::BadReply("it lacks the new snapshot")),
            }
        })
    }

    /// Repeats a change only while the catalog declines to look at it. It fails only if the catalog has done nothing.
    pub fn send_once(
        &self,
        verb: &str,
        send: impl AsyncFn(&Session) -> Result<(), CallError>,
    ) -> Result<CommitReply, Failure> {
        let reply = self.call(verb, async |session: &Session| match send(session).await {
            Err(error @ CallError::Status(StatusCode::TOO_MANY_REQUESTS, _)) => Err(error),
            reply => Ok(reply),
        })?;
        let Err(error) = reply else { return Ok(CommitReply::Confirmed) };
        let failure = self.catalog.failure(&self.task(verb), &error);
        match error {
            CallError::Status(StatusCode::CONFLICT, _) => Ok(CommitReply::Conflict),
            CallError::Status(StatusCode::MOVED_PERMANENTLY | StatusCode::FOUND, _) => {
                Ok(CommitReply::Refused(failure))
            }
            CallError::Status(status, _) if status.is_client_error() && !error.is_transient() => {
                Ok(CommitReply::Refused(Failure::data(failure.message)))
            }
            _ => Ok(CommitReply::Unconfirmed(failure)),
        }
    }

    pub fn missing(&self) -> Failure {
        Failure::invalid(self.message("load", "it has no such table"))
    }

    fn call<T>(
        &self,
        verb: &str,
        work: impl AsyncFn(&Session) -> Result<T, CallError>,
    ) -> Result<T, Failure> {
        self.catalog.call(&self.task(verb), work)
    }

    fn task(&self, verb: &str) -> String {
        format!("{verb} {}", self.name)
    }

    fn message(&self, verb: &str, cause: &str) -> String {
        self.catalog.message(&self.task(verb), cause)
    }

    fn tables_url(&self, session: &Session) -> String {
        session.tables_url(self.name.rsplit_once('.').unwrap_or_default().0)
    }

    pub fn url(&self, session: &Session) -> String {
        format!("{}/{}", self.tables_url(session), escaped(self.name.rsplit('.').next().unwrap_or_default()))
    }
}

impl RestCatalog {
    pub(crate) fn new(uri: &str, warehouse: Option<String>) -> Self {
        Self { uri: uri.trim_end_matches('/').into(), warehouse }
    }

    pub(crate) fn checked(&self, allowed: &AllowedPaths) -> Result<&Self, Failure> {
        allowed.check_catalog(&self.uri).map(|()| self)
    }

    /// `task` says in an error what the catalog cannot do.
    pub(super) fn call<T>(
        &self,
        task: &str,
        work: impl AsyncFn(&Session) -> Result<T, CallError>,
    ) -> Result<T, Failure> {
        // This fails only if a provider has been installed already.
        let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime
            .map_err(|error| Failure::new(FailureKind::Faults, self.message(task, &error.to_string())))?;
        let attempt = || runtime.block_on(async { work(&self.sign_in().await?).await });
        retry_while(CallError::is_transient, attempt).map_err(|error| self.failure(task, &error))
    }

    async fn sign_in(&self) -> Result<Session, CallError> {
        let variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        let client = new_client(Policy::default())?;
        let mut session = Session { client, token: variable(TOKEN_VARIABLE), settings: HashMap::new() };
        if let Some(credential) = variable(CREDENTIAL_VARIABLE).filter(|_| session.token.is_none()) {
            let server = variable("TIDEWATER_ICEBERG_OAUTH2_SERVER_URI")
                .unwrap_or(format!("{}/v1/oauth/tokens", self.uri));
            let scope = variable("TIDEWATER_ICEBERG_SCOPE").unwrap_or("catalog".into());
            let mut form = vec![("grant_type", "client_credentials"), ("scope", &scope)];
            match credential.split_once(':') {
                Some((id, secret)) => form.extend([("client_id", id), ("client_secret", secret)]),
                None => form.push(("client_secret", &credential)),
            }
            let reply = session.send(session.client.post(server).form(&form)).await;
            let reply = parse_json(&reply.map_err(|error| CallError::Before("signing in", error.into()))?)?;
            session.token = Some(
                reply["access_token"].as_str().ok_or(CallError::BadReply("it has no access token"))?.into(),
            );
        }
        let query = Vec::from_iter(self.warehouse.iter().map(|name| ("warehouse", name)));
        let config = session.send(session.client.get(format!("{}/v1/config", self.uri)).query(&query)).await;
        let config =
            parse_json(&config.map_err(|error| {
                CallError::Before("the request for its warehouse's settings", error.into())
            })?)?;
        let settings =
            ["defaults", "overrides"].into_iter().filter_map(|part| config[part].as_object()).flatten();
        session.settings =
            settings.filter_map(|(key, value)| Some((key.clone(), value.as_str()?.into()))).collect();
        session
            .settings
            .insert("uri".into(), config["overrides"]["uri"].as_str().unwrap_or(&self.uri).into());
        Ok(session)
    }

    fn failure(&self, task: &str, error: &CallError) -> Failure {
        let (kind, cause) = error.describe(task);
        Failure::new(kind, self.message(task, cause.trim_end()))
    }

    fn message(&self, task: &str, cause: &str) -> String {
        without_secrets(
            &format!("the catalog {} cannot {task}: {cause}", self.uri),
            &[TOKEN_VARIABLE, CREDENTIAL_VARIABLE],
        )
    }
}

impl Session {
    pub fn url(&self, path: &str) -> String {
        let prefix = self
            .settings
            .get("prefix")
            .filter(|it| !it.is_empty())
            .map_or(String::new(), |it| format!("/{it}"));
        format!("{}/v1{prefix}/{path}", self.settings["uri"].trim_end_matches('/'))
    }

    pub fn namespace_url(&self, namespace: &str) -> String {
        let separator = self.settings.get("namespace-separator").map_or("%1F", String::as_str);
        self.url(&format!("namespaces/{}", Vec::from_iter(namespace.split('.').map(escaped)).join(separator)))
    }

    pub fn tables_url(&self, namespace: &str) -> String {
        format!("{}/tables", self.namespace_url(namespace))
    }

    pub async fn change(
        &self,
        method: Method,
        url: String,
        body: Option<&Value>,
    ) -> Result<Vec<u8>, CallError> {
        // Any other redirect would turn the request into a GET.
        let same_method = Policy::custom(|redirect| match redirect.status() {
            StatusCode::TEMPORARY_REDIRECT | StatusCode::PERMANENT_REDIRECT => {
                Policy::default().redirect(redirect)
            }
            _ => redirect.stop(),
        });
        let mut request = new_client(same_method)?.request(method, url);
        if let Some(body) = body {
            request = request.header("Content-Type", "application/json").body(body.to_string());
        }
        self.send(request).await
    }

    pub async fn send(&self, mut request: RequestBuilder) -> Result<Vec<u8>, CallError> {
        for (name, value) in
            self.settings.iter().filter_map(|(key, value)| Some((key.strip_prefix("header.")?, value)))
        {
            request = request.header(name, value);
        }
        if let Some(token) = &self.token {
            request = request.bearer_auth(token);
        }
        let reply = request.send().await.map_err(CallError::Connection)?;
        let status = reply.status();
        let body = reply.bytes().await.map_err(CallError::Connection)?;
        if status.is_success() {
            return Ok(body.into());
        }
        let described = parse_json(&body).unwrap_or_default();
        let kind = described["error"]["type"]
            .as_str()
            .filter(|it| it.ends_with("Exception") && it.chars().all(|it| it.is_ascii_alphabetic()));
        let kind = kind.or(described["error"].as_str().filter(|it| OAUTH2_ERRORS.contains(it)));
        Err(CallError::Status(status, kind.unwrap_or_default().into()))
    }
}

impl CallError {
    fn describe(&self, task: &str) -> (FailureKind, String) {
        match self {
            Self::Status(status, kind) if kind == "NoSuchNamespaceException" => {
                (FailureKind::Invalid, format!("it has no such namespace ({status})"))
            }
            Self::Status(status @ StatusCode::BAD_REQUEST, kind) if task.starts_with("create") => {
                (FailureKind::Invalid, format!("it refuses these columns or partitions ({status} {kind})"))
            }
            Self::Status(status @ (StatusCode::MOVED_PERMANENTLY | StatusCode::FOUND), _) => {
                (FailureKind::Data, format!("it answered {status}: give the address that it redirects to"))
            }
            Self::Status(status, kind) => {
                let is_lasting = status.is_client_error() && !self.is_transient();
                (
                    if is_lasting { FailureKind::Invalid } else { FailureKind::Faults },
                    format!("it answered {status} {kind}"),
                )
            }
            Self::BadReply(why) => (FailureKind::Faults, format!("its reply is not valid: {why}")),
            Self::Connection(error) => {
                let causes = std::iter::successors(Some(error as &dyn Error), |&cause| cause.source());
                (FailureKind::Faults, causes.last().expect("there is a first").to_string())
            }
            Self::Before(request, error) => {
                let (kind, cause) = error.describe("");
                (kind, format!("{}, at {request}", cause.trim_end()))
            }
        }
    }

    /// Whether the catalog does not have such a call, or does not have what the call names.
    pub fn is_unsupported(&self) -> bool {
        matches!(self, Self::Status(status, _) if matches!(status.as_u16(), 400 | 404..=406 | 501))
    }

    /// Whether the catalog was busy, failed or did not answer. These are the faults that are retried for S3.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Status(status, _) => matches!(status.as_u16(), 408 | 429 | 500 | 502..),
            Self::Connection(error) => {
                !error.is_builder() && !error.is_redirect() && !format!("{error:?}").contains("Certificate")
            }
            Self::BadReply(_) => false,
            Self::Before(_, error) => error.is_transient(),
        }
    }
}

/// Anything that is not known to allow every row and value counts as a restriction.
fn restricts_reads(restrictions: &str) -> bool {
    let allows_all = |(name, value): (&String, &Value)| {
        value.is_null()
            || value.as_array().is_some_and(Vec::is_empty)
            || name == "required-row-filter" && (*value == true || value["type"] == "true")
    };
    match serde_json::from_str(restrictions) {
        Ok(Value::Null) => false,
        Ok(Value::Object(fields)) => !fields.iter().all(allows_all),
        _ => true,
    }
}

fn new_client(redirects: Policy) -> Result<Client, CallError> {
    /// Reading the system's certificates takes longer than most calls.
    static TLS: LazyLock<ClientConfig> = LazyLock::new(|| {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let versions = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        versions.expect("the provider has them").with_root_certificates(roots).with_no_client_auth()
    });
    let builder = Client::builder().timeout(REQUEST_TIMEOUT).connect_timeout(CONNECT_TIMEOUT);
    let builder = builder.use_preconfigured_tls(TLS.clone());
    builder.dns_resolver(Arc::new(Resolver)).redirect(redirects).build().map_err(CallError::Connection)
}

struct Resolver;

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let addresses = tidewater_sys::dns::resolve(name.as_str()).await?;
            Ok(Box::new(addresses.into_iter().map(|address| (address, 0_u16).into())) as Addrs)
        })
    }
}

pub(super) fn parse_json(reply: &[u8]) -> Result<Value, CallError> {
    serde_json::from_slice(reply).map_err(|_| CallError::BadReply("it is not JSON"))
}

fn escaped(name: &str) -> String {
    utf8_percent_encode(name, ESCAPED_IN_URL).to_string()
}
