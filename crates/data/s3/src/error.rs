//! S3 errors, classified by whether a retry can help, and stripped of anything secret.

use tidewater_types::{Failure, FailureKind, TaskError};

use crate::redact::without_secrets;
use crate::url::S3Url;

pub type Result<T, E = S3Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct S3Error {
    pub kind: S3ErrorKind,
    message: String,
    /// The store's name for the error, or empty.
    code: Box<str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum S3ErrorKind {
    /// The object or the bucket does not exist.
    NotFound,
    /// The credentials or the settings are wrong, so trying again cannot help.
    Rejected,
    /// The object differs from the version that was listed, or it already exists and was to be created.
    Changed,
    /// The store answered with something that this client cannot use, and would do so again.
    Unsupported,
    /// No valid response arrived in time. A later attempt, or one from another machine, may succeed.
    Unavailable,
}

pub(crate) const NO_ROLE: &str = "no credentials are set, and the machine has no role";
pub(crate) const NO_KEYS: &str = "AWS_ACCESS_KEY_ID is not set, and no role's keys could be fetched";

const SECRET_VARIABLES: [&str; 3] = ["AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_TOKEN"];
/// The text of every error of a request has one of these.
const REQUEST_ERROR_MARKERS: [&str; 3] = ["Generic S3 error", "Error performing ", "<Error>"];

const CREDENTIALS_HINT: &str = ". Check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL: \
                           the client and every worker each use their own";

impl S3Error {
    pub(crate) fn new(kind: S3ErrorKind, url: &S3Url, detail: &str) -> Self {
        let detail = without_secrets(detail, &SECRET_VARIABLES);
        let message = match kind {
            S3ErrorKind::NotFound => format!("{url} does not exist ({detail})"),
            S3ErrorKind::Rejected if detail.ends_with("InvalidObjectState") => {
                format!("{url} is archived ({detail}): restore it, or leave it out with a filter or a glob")
            }
            S3ErrorKind::Unsupported => format!("{url} cannot be listed: {detail}"),
            S3ErrorKind::Rejected => format!("{url} was refused ({detail}){CREDENTIALS_HINT}"),
            S3ErrorKind::Changed => format!("{url} changed while the job was running ({detail})"),
            S3ErrorKind::Unavailable => format!("{url} is not available ({detail})"),
        };
        Self { kind, message, code: Box::default() }
    }

    /// An S3 error response quotes the request, including its session token. So only the HTTP status and the error
    /// code are kept.
    pub fn from_store(error: &object_store::Error, url: &S3Url) -> Self {
        use object_store::Error::{AlreadyExists, NotFound, NotImplemented, Precondition};
        let text = error.to_string();
        if text.contains(NO_ROLE) {
            return Self::new(S3ErrorKind::Rejected, url, NO_ROLE);
        }
        // For a listing, the library gives the status only in the error's text.
        let status = text.split_once("status code: ").and_then(|(_, rest)| rest.split(':').next());
        let code = text.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next());
        let kind = match (error, status.and_then(|status| status.get(..3)?.parse::<u16>().ok())) {
            // A range that was within the object when it was listed is now past its end.
            (Precondition { .. } | AlreadyExists { .. }, _) | (_, Some(416)) => S3ErrorKind::Changed,
            (NotFound { .. }, _) | (_, Some(404)) => S3ErrorKind::NotFound,
            (_, Some(408 | 409 | 429 | 500..)) => S3ErrorKind::Unavailable,
            (NotImplemented { .. }, _) | (_, Some(_)) => S3ErrorKind::Rejected,
            _ if text.contains("incorrectly configured region") => S3ErrorKind::Rejected,
            _ => S3ErrorKind::Unavailable,
        };
        let detail = match (status, code) {
            (Some(status), Some(code)) => format!("{status}: {code}"),
            (Some(reason), None) | (None, Some(reason)) => reason.into(),
            (None, None) => std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source())
                .last()
                .map_or(text.clone(), ToString::to_string),
        };
        let detail = detail.split("<Error>").next().unwrap_or_default();
        // The status is then that of the service that gives out keys, and says nothing about the object.
        if text.contains(NO_KEYS) {
            let reason = detail.rsplit(&format!("{NO_KEYS}: ")).next().unwrap_or_default();
            return Self::new(S3ErrorKind::Unavailable, url, &format!("{NO_KEYS}: {reason}"));
        }
        Self { code: code.unwrap_or_default().into(), ..Self::new(kind, url, detail) }
    }

    /// Recovers the store's error from that of a library, which may have kept only its text.
    pub fn find_in(error: &(dyn std::error::Error + 'static), url: &S3Url) -> Option<Self> {
        let mut chain = std::iter::successors(Some(error), |it| it.source());
        if let Some(error) = chain.find_map(|it| it.downcast_ref()) {
            return Some(Self::from_store(error, url));
        }
        let text = error.to_string();
        let is_from_store = REQUEST_ERROR_MARKERS.iter().any(|marker| text.contains(marker));
        is_from_store.then(|| {
            Self::from_store(&object_store::Error::Generic { store: "S3", source: text.into() }, url)
        })
    }

    /// Whether a write was refused for a quota, or for lack of room. S3 has no code for that, so each store has its own.
    pub fn is_out_of_room(&self) -> bool {
        ["Quota", "StorageFull", "InsufficientStorage", "InsufficientCapacity"]
            .iter()
            .any(|it| self.code.contains(it))
    }

    /// Whether a request was refused for a reason that passes by itself, as when a machine has just booted.
    pub fn is_untimely(&self) -> bool {
        ["RequestTimeTooSkewed", "ExpiredToken", "TokenRefreshRequired"].contains(&&*self.code)
    }

    /// Converts an error that the client meets before a job has been submitted.
    pub fn into_client_failure(self) -> Failure {
        let is_transient = self.kind == S3ErrorKind::Unavailable;
        Failure::new(if is_transient { FailureKind::Faults } else { FailureKind::Invalid }, self.message)
    }
}

impl From<S3Error> for TaskError {
    fn from(error: S3Error) -> Self {
        match error.kind {
            S3ErrorKind::Unavailable => Self::ObjectStoreOutage(error.message, false),
            // This worker may have other credentials or another endpoint than the rest.
            _ => Self::UnsuitableWorker(Failure::data(error.message)),
        }
    }
}
