//! Corrupt plans. Each may fail its job, but none may crash a worker or exceed its memory cap.
//!
//! They need the whole engine, so they are fuzzed here, against a real worker. `PLANS=100000` tries more.

use std::collections::BTreeMap;
use std::fs;

use rand::prelude::*;
use tidewater_fuzz::mutate;
use tidewater_planner::PlanOverrides;
use tidewater_types::format;
use tidewater_types::{ByteCount, JobPlan};

use crate::common::{Cluster, duckdb, peak_mib, scratch};
use crate::{RawClient, TOTALS, trips};

const QUERIES: [&str; 6] = [
    "SELECT s, b, count(DISTINCT n), sum(d), avg(f), min(s), grouping(s) FROM t GROUP BY ROLLUP (s, b)",
    "SELECT n % 7, sum(DISTINCT d), count(DISTINCT s), max(at) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 3 OFFSET 1",
    "SELECT upper(s), count(*) FROM t WHERE f > 2 AND NOT b AND s LIKE 'a%' GROUP BY 1 HAVING count(*) > 1",
    "SELECT CASE WHEN b THEN n WHEN f IS NULL THEN 0 END, sum(d * 2) FILTER (WHERE n IN (1, 2)) FROM t GROUP BY 1",
    "SELECT date_trunc('day', at), min(CAST(n AS VARCHAR) || s), max(round(f, 1)) FROM t GROUP BY 1 ORDER BY 3",
    "SELECT DISTINCT substr(s, 2, length(s)), abs(n), TRY_CAST(s AS DATE), nullif(d, 1) FROM t",
];

/// Types, functions and operators are encoded by name, and a changed byte seldom turns one name into another.
const NAMES: [&[&str]; 3] = [
    &[
        "Int64",
        "Int32",
        "UInt8",
        "Utf8",
        "Utf8View",
        "LargeUtf8",
        "Binary",
        "Boolean",
        "Null",
        "Float64",
        "Float16",
        "Date32",
        "Date64",
        "Decimal128(9, 2)",
        "Decimal128(38, 2)",
        "Decimal128(38, -9)",
        "Decimal256(70, 2)",
        "Timestamp(µs)",
        "Timestamp(s, \"Mars\")",
        "Time32(ns)",
        "Time64(ns)",
        "Duration(s)",
        "List(Int64)",
        "Interval(DayTime)",
        "FixedSizeBinary(3)",
        "Dictionary(Utf8, Utf8)",
    ],
    &[
        "upper",
        "date_trunc",
        "round",
        "substr",
        "character_length",
        "abs",
        "nullif",
        "concat",
        "coalesce",
        "sqrt",
        "lpad",
        "repeat",
        "to_char",
        "date_part",
        "greatest",
        "regexp_like",
        "split_part",
        "power",
        "now",
        "chr",
    ],
    &["%", ">", "=", "AND", "OR", "~~", "~", "*", "||", "<<", "IS DISTINCT FROM"],
];

fn rename(program: &[u8], random: &mut StdRng) -> Vec<u8> {
    let encode = |name: &str| postcard::to_stdvec(name).unwrap();
    let mut places = Vec::new();
    for (kind, name) in NAMES.iter().flat_map(|kind| kind.iter().map(move |name| (kind, encode(name)))) {
        let starts = (0..program.len()).filter(|&at| program[at..].starts_with(&name));
        places.extend(starts.map(|at| (kind, at..at + name.len(), name.clone())));
    }
    let (kind, place, old) = places.choose(random).unwrap().clone();
    let (mut program, new) = (program.to_vec(), encode(kind.choose(random).unwrap()));
    // A plan whose type is changed everywhere at once is still consistent.
    let is_everywhere = random.random();
    for (_, at, _) in
        places.iter().rev().filter(|(_, at, name)| *at == place || is_everywhere && *name == old)
    {
        program.splice(at.clone(), new.clone());
    }
    program
}

/// Returns `None` if the mutated bytes no longer decode as a plan.
fn corrupt(valid: &JobPlan, random: &mut StdRng) -> Option<JobPlan> {
    let mut plan = valid.clone();
    match random.random_range(0..5) {
        0 => {
            (plan.sql, plan.physical_plan, plan.result_schema) = Default::default();
            plan = postcard::from_bytes(&mutate(&postcard::to_stdvec(&plan).unwrap(), random)).ok()?;
            (plan.physical_plan, plan.peak_disk) = (valid.physical_plan.clone(), valid.peak_disk);
        }
        1 | 2 => plan.physical_plan = rename(&valid.physical_plan, random).into(),
        _ => plan.physical_plan = mutate(&valid.physical_plan, random).into(),
    }
    format::decode_prefix::<tidewater_physical_plan::PhysicalPlan>(&plan.physical_plan)
        .is_ok()
        .then_some(plan)
}

#[test]
fn a_corrupt_plan_fails_only_its_job() {
    let folder = scratch();
    let path = folder.path().join("t.parquet").to_str().unwrap().to_owned();
    duckdb(&format!(
        "COPY (SELECT i AS n, nullif('a' || i % 3, 'a0') AS s, i % 2 = 0 AS b, (i / 3)::DECIMAL(9, 2) AS d, \
         i / 7 AS f, make_timestamp(i * 10_000_000_000) AS \"at\" FROM range(300) AS r(i)) TO '{path}'"
    ));
    let mut cluster = Cluster::start(1);
    let mut raw_client = RawClient::new(&cluster);
    let levels =
        |number: usize| PlanOverrides { levels: Some(1 + number as u32 % 2), ..PlanOverrides::default() };
    let valid: Vec<_> =
        QUERIES.iter().enumerate().map(|(at, sql)| raw_client.plan(sql, &path, levels(at))).collect();
    valid.iter().for_each(|plan| assert_eq!(raw_client.run(plan.clone(), 1000).unwrap(), None));

    let count = std::env::var("PLANS").map_or(1500, |count| count.parse().unwrap());
    let (mut random, mut deaths) = (StdRng::seed_from_u64(count as u64), BTreeMap::new());
    let mut pid = cluster.leader().pid.unwrap();
    for plan in valid.iter().cycle().filter_map(|plan| corrupt(plan, &mut random)).take(count) {
        let program = plan.physical_plan.clone();
        if raw_client.run(plan, 5).is_err() || peak_mib(pid) > 64.0 {
            let log = fs::read_to_string(cluster.path("cluster/logs/1.log")).unwrap();
            let words = log.split_once("panicked at").map_or("no panic", |(_, words)| words);
            deaths
                .entry(words.lines().next().unwrap().to_owned())
                .or_insert((words[..words.len().min(300)].to_owned(), program));
            cluster = Cluster::start(1);
            (raw_client, pid) = (RawClient::new(&cluster), cluster.leader().pid.unwrap());
        }
    }
    assert!(deaths.is_empty(), "{deaths:#?}");
}

#[test]
fn a_plan_that_is_too_deep_or_too_large_fails_its_job() {
    let cluster = Cluster::start(1);
    let (mut raw_client, path) = (RawClient::new(&cluster), cluster.path("trips.csv"));
    trips(&path);
    let valid = raw_client.plan("SELECT count(*) FROM t WHERE fare IS NULL", &path, PlanOverrides::default());
    // These bytes encode IS NULL with one operand.
    let step = [2, 2, 1];
    let at = valid.physical_plan.windows(5).position(|bytes| bytes == [2, 2, 1, 0, 0]).unwrap();
    let mut outcomes = Vec::new();
    for depth in (6..19).map(|power| 1 << power) {
        let program = [&valid.physical_plan[..at], &step.repeat(depth), &valid.physical_plan[at..]].concat();
        outcomes
            .push(raw_client.run(JobPlan { physical_plan: program.into(), ..valid.clone() }, 1000).unwrap());
    }
    assert_eq!(outcomes[..4], [None, None, None, None]);
    assert!(outcomes.last().unwrap().as_ref().unwrap().message.contains("malformed"));

    let mut plan = raw_client.plan(TOTALS, &path, PlanOverrides::default());
    let vast = tidewater_types::InputFile { size: ByteCount(1 << 40), ..plan.inputs[0].files.get(0) };
    (plan.inputs[0].format, plan.inputs[0].split_size) =
        (tidewater_types::InputFormat::Parquet, ByteCount(1));
    plan.inputs[0].files = [vast].into_iter().collect();
    assert!(raw_client.run(plan, 1000).unwrap().unwrap().message.contains("use a larger --split-size"));
    assert!(peak_mib(cluster.leader().pid.unwrap()) <= 64.0);
}
