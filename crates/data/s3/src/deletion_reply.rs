//! Turns the errors of single keys in a reply to DeleteObjects into the status of the whole request.
//!
//! `object_store` neither retries nor classifies such an error, and panics if its key is not spelled as in the request.
//! Deleting twice is harmless, so the whole request can be repeated.

use http::StatusCode;

use crate::listing_page::text_of;

const NO_ERRORS: &str = "<DeleteResult><Deleted><Key>all</Key></Deleted></DeleteResult>";
/// Any other error of a key may go away.
const REFUSALS: [&str; 4] = ["AccessDenied", "AllAccessDisabled", "MethodNotAllowed", "InvalidRequest"];

/// Returns the status and the body for the library, in place of a reply that had the status 200.
pub(crate) fn check(reply: String) -> (StatusCode, String) {
    if !reply.contains("<DeleteResult") {
        return (StatusCode::OK, reply);
    }
    let codes = reply.split("<Error").skip(1).map(|error| text_of(error, "Code").unwrap_or("Unknown"));
    let worst = codes.filter(|&code| code != "NoSuchKey").max_by_key(|code| REFUSALS.contains(code));
    match worst {
        None if reply.trim_end().ends_with("</DeleteResult>") => (StatusCode::OK, NO_ERRORS.into()),
        None => (StatusCode::OK, reply),
        Some(code) => {
            let status = if REFUSALS.contains(&code) {
                StatusCode::FORBIDDEN
            } else {
                StatusCode::INTERNAL_SERVER_ERROR
            };
            (status, format!("<Error><Code>{code}</Code></Error>"))
        }
    }
}

#[test]
fn the_worst_error_of_any_key_is_that_of_the_request() {
    let status = |codes: &[&str]| {
        let errors = codes.iter().map(|code| format!("<Error><Key></Key><Code>{code}</Code></Error>"));
        check(format!("<DeleteResult>{}</DeleteResult>", String::from_iter(errors))).0.as_u16()
    };
    assert_eq!([status(&[]), status(&["NoSuchKey"])], [200; 2]);
    assert_eq!(status(&["NoSuchKey", "SlowDown"]), 500);
    assert_eq!(status(&["AccessDenied", "InternalError"]), 403);
}
