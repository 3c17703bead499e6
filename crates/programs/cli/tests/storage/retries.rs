//! S3 as it behaves under load, and with what other programs have put there.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use serde_json::json;

use crate::answer;
use crate::common::Running;
use crate::proxy::Fault;
use crate::server::{Server, TOKEN};

const SUM: &str = "SELECT sum(n) FROM t";
const TABLE: [&str; 2] = ["--table", "t=s3://lake/raw/t"];

fn server_with_years() -> Server {
    let server = Server::start();
    server.python(r"for year in 1, 2: put(f'raw/t/year={year}/a.csv', b'n\n%d\n' % year)");
    server
}

fn reads_first_year(head: &str) -> bool {
    head.starts_with("GET") && head.contains("1/a.csv")
}

fn is_listing_of(head: &str, prefix: &str) -> bool {
    head.split(['?', '&', ' ']).any(|part| part.replace("%2F", "/") == format!("prefix={prefix}"))
}

/// Starts each listing of these prefixes with a page of its own, which has these entries.
fn add_first_page(server: &Server, prefixes: &'static [&str], entries: &'static str) {
    server.proxy.set(move |head| {
        let more = "<IsTruncated>true</IsTruncated><NextContinuationToken>!</NextContinuationToken>";
        match prefixes.iter().any(|prefix| is_listing_of(head, prefix))
            && !head.contains("continuation-token")
        {
            true => Fault::Respond("200 OK", format!("<ListBucketResult>{more}{entries}</ListBucketResult>")),
            false => Fault::None,
        }
    });
}

#[test]
fn a_client_outlasts_more_than_ten_faults_and_a_slow_listing() {
    let server = server_with_years();
    let reads = AtomicUsize::new(0);
    server.proxy.set(move |head| match reads_first_year(head).then(|| reads.fetch_add(1, SeqCst)) {
        Some(0) => Fault::error("400 Bad Request", "RequestTimeout"),
        Some(1..12) => Fault::error("503 Service Unavailable", "SlowDown"),
        _ if is_listing_of(head, "raw/t/") => Fault::Delay(Duration::from_secs(6)),
        _ => Fault::None,
    });
    assert_eq!(answer(&server.cluster(1), SUM, &TABLE).0, ["3"]);
}

#[test]
fn a_delta_log_is_found_behind_an_empty_page() {
    let server = server_with_years();
    server.python("put('raw/t/_delta_log/00000000000000000000.json', b'{}')");
    add_first_page(&server, &["raw/t/", "raw/t/_delta_log/"], "");
    let cluster = server.cluster(1);
    for table in ["t=s3://lake/raw/t", "t=s3://lake/raw/t/year=1"] {
        cluster.run(&["run", SUM, "--table", table]).ended_with(2, "Delta");
    }
}

#[test]
fn a_key_that_no_request_can_name_matters_only_inside_the_table() {
    let server = server_with_years();
    let cluster = server.cluster(1);
    let outside = "<Contents><Key>raw/t/_tmp//a.csv</Key></Contents><Contents><Key>raw/a&#13;</Key></Contents>\
                   <CommonPrefixes><Prefix>raw//</Prefix></CommonPrefixes>";
    add_first_page(&server, &["raw/", "raw/t/"], outside);
    assert_eq!(answer(&cluster, SUM, &TABLE).0, ["3"]);
    add_first_page(&server, &["raw/t/"], "<Contents><Key>raw/t//a.csv</Key><Size>4</Size></Contents>");
    cluster.run(&["run", SUM, TABLE[0], TABLE[1]]).ended_with(2, "the key raw/t//a.csv");
}

#[test]
fn an_archived_object_fails_only_the_queries_that_need_it() {
    let server = server_with_years();
    let cluster = server.cluster(1);
    server.proxy.set(|head| match reads_first_year(head) {
        true => Fault::error("403 Forbidden", "InvalidObjectState"),
        false => Fault::None,
    });
    assert_eq!(answer(&cluster, &format!("{SUM} WHERE year = 2"), &TABLE).0, ["2"]);
    cluster.run(&["run", SUM, TABLE[0], TABLE[1]]).ended_with(1, "year=1/a.csv is archived");
}

#[test]
fn an_object_is_read_whatever_its_headers() {
    let server = server_with_years();
    server.proxy.set(|_| Fault::AddHeaders("content-disposition: Tromsø.csv\r\nx-amz-meta-by: Åse\r\n"));
    assert_eq!(answer(&server.cluster(1), SUM, &TABLE).0, ["3"]);
}

#[test]
fn the_objects_of_an_explicit_list_are_pinned_with_few_requests() {
    const OBJECTS: usize = 320;
    let server = Server::start();
    server.python(&format!(r"for n in range({OBJECTS}): put(f't/{{n:03}}.csv', b'n\n1\n')"));
    let cluster = server.cluster(1);
    let files =
        Vec::from_iter((0..OBJECTS).map(|n| json!({"path": format!("s3://lake/t/{n:03}.csv"), "size": 4})));
    std::fs::write(cluster.path("list.json"), json!({"format": "csv", "files": files}).to_string()).unwrap();
    let table = format!("t=@{}#header=true", cluster.path("list.json"));
    // The server's own listing has no ETags.
    let version = "<ETag>\"118cac35f4a192c1e89698cd7771064f-1\"</ETag><LastModified>2027-01-01T00:00:00Z</LastModified>";
    let entry = |n| format!("<Contents><Key>t/{n:03}.csv</Key><Size>4</Size>{version}</Contents>");
    let page = format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter((0..OBJECTS).map(entry)));
    let lookups = Arc::new(AtomicUsize::new(0));
    let counted = lookups.clone();
    server.proxy.set(move |head| match (head.contains("if-match: "), head.contains(TOKEN)) {
        (true, _) => Fault::None,
        (false, true) => Fault::error("403 Forbidden", "AWorkerReadAnyVersion"),
        _ if is_listing_of(head, "t/") => Fault::Respond("200 OK", page.clone()),
        (false, false) => (counted.fetch_add(1, SeqCst), Fault::None).1,
    });
    let mut run = cluster.command(&["run", SUM, "--table", &table, "--format", "csv"]);
    let outcome = Running::start(run.env_remove("AWS_SESSION_TOKEN")).wait().succeeded();
    assert_eq!(outcome.stdout.lines().nth(1), Some("320"));
    assert!(lookups.load(SeqCst) < OBJECTS / 4, "{lookups:?}");
}
