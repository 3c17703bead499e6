//! Builds a stand-in for the next release, with which a rolling upgrade can be tested.
//!
//! It is a copy of the source with the changes that a release might make, made as `docs/design/formats.md` says: new fields in
//! a report, a heartbeat and the catalog, a new message, a new command in the log, and another routing hash. Once the
//! upgrade is finalized, each worker *greets* the leader, which records that in the catalog. `cluster status --json`
//! shows the number of greetings.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use crate::{TaskResult, own_crates, run};

const COPY: &str = "target/next-release";
const RELEASE: &str = "99.0.0";
const SOURCES: [&str; 5] = ["Cargo.toml", "Cargo.lock", "crates", "tools", "xtask"];

/// Each edit finds its first string, which must occur once in the crates, and inserts the second string after it, or at
/// the end of the enum that it opens. In the second, `@` stands for the path of the `format` module, and `$N` for the new version.
const EDITS: [(&str, &str); 18] = [
    ("pub struct JobReport {", r#"#[serde(with = "@::OptionalSince::<$N>")] pub ended_by: String,"#),
    (
        "    mut report: JobReport,\n    outcome: Result<CompletedJob, Failure>,\n) -> JobCompletion {",
        "report.ended_by = cx.build.release.to_string();",
    ),
    (
        "pub(crate) struct Heartbeat {",
        r#"#[serde(with = "@::OptionalSince::<$N>")] pub uptime: std::time::Duration,"#,
    ),
    (" = Heartbeat {", "uptime: cx.uptime,"),
    (
        "pub(crate) enum WorkerEvent {",
        r#"#[serde(serialize_with = "@::Since::<$N>::variant")] Greeting(WorkerId),"#,
    ),
    (
        "        self.reconciler.tick(cx, &mut self.channel, &self.down);",
        "if cx.consensus.cluster_version().0 >= $N && !cx.catalog.greeted.contains(&cx.me) { self.channel.push(WorkerEvent::Greeting(cx.me)); }",
    ),
    (
        "self.repair.received(file, planned),",
        // A follower may apply the finalization before its leader does. It greets again until that is recorded.
        "WorkerEvent::Greeting(id) => if cx.consensus.cluster_version().0 >= $N { cx.propose(&crate::catalog::CatalogCommand::Greet(id)); },",
    ),
    (
        "pub(crate) enum CatalogCommand {",
        r#"#[serde(serialize_with = "@::Since::<$N>::variant")] Greet(WorkerId),"#,
    ),
    ("let applied = match command {", "CatalogCommand::Greet(id) => { self.greeted.insert(id); Ok(()) }"),
    (
        "pub(crate) struct Catalog {",
        r#"#[serde(with = "@::Since::<$N>")] pub greeted: std::collections::BTreeSet<WorkerId>,"#,
    ),
    ("pub struct ClusterStatus {", r#"#[serde(with = "@::OptionalSince::<$N>")] pub greetings: usize,"#),
    ("    ClusterStatus {", "greetings: cx.catalog.greeted.len(),"),
    ("struct Status {", "greetings: Option<usize>,"),
    ("let mut status = Self {", "greetings: cluster.map(|cluster| cluster.greetings),"),
    ("        self.job_seed ^ ", "0x5555_5555_5555_5555 ^ "),
    ("pub const NEWEST: Self = Self(", "1 + "),
    ("default-run = \"tidewater", "-next"),
    (
        "[[test]]\nname = \"commands\"\nrequired-features = [\"slow-tests\"]\n",
        "[[bin]]\nname = \"tidewater-next\"\npath = \"src/main.rs\"\n",
    ),
];

/// Leaves the program at `target/release/tidewater-next`. It shares the dependencies' build with this release. With
/// `is_quick`, our own crates are not optimised, and check for overflow.
pub fn build(is_quick: bool) -> TaskResult {
    let mut files = BTreeMap::new();
    for source in SOURCES {
        read_tree(Path::new(source), &mut files).map_err(|error| format!("{source}: {error}"))?;
    }
    EDITS.iter().try_for_each(|&(anchor, text)| insert(&mut files, anchor, text))?;
    set_release(&mut files, &if is_quick { own_crates()? } else { Vec::new() });
    write_copy(&files).map_err(|error| format!("{COPY}: {error}"))?;
    let manifest = format!("--manifest-path={COPY}/Cargo.toml");
    let mut arguments = vec!["build", "--release", &manifest, "--target-dir=target", "--bin=tidewater-next"];
    arguments.extend(is_quick.then_some("--config=.cargo/checks.toml"));
    run("cargo", &arguments)
}

/// Reads the text files. The build needs no others.
fn read_tree(path: &Path, files: &mut BTreeMap<PathBuf, String>) -> io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| read_tree(&entry?.path(), files));
    }
    files.extend(String::from_utf8(fs::read(path)?).ok().map(|text| (path.into(), text)));
    Ok(())
}

fn insert(files: &mut BTreeMap<PathBuf, String>, anchor: &str, text: &str) -> TaskResult {
    let mut found: Vec<_> =
        files.iter_mut().filter(|(path, file)| path.starts_with("crates") && file.contains(anchor)).collect();
    let [(path, file)] = &mut found[..] else {
        return Err(format!("{anchor:?} is in {} files: update the edits in {}", found.len(), file!()));
    };
    let text = text.replace("$N", "{ @::FormatVersion::NEWEST.0 }");
    let module =
        if path.starts_with("crates/base/types") { "crate::format" } else { "tidewater_types::format" };
    let after = file.find(anchor).expect("it was found") + anchor.len();
    let skipped = if anchor.contains(" enum ") { file[after..].find("\n}") } else { None };
    file.insert_str(after + skipped.unwrap_or(0), &text.replace('@', module));
    Ok(())
}

fn set_release(files: &mut BTreeMap<PathBuf, String>, unoptimised: &[String]) {
    let profiles: String = unoptimised
        .iter()
        .map(|name| format!("\n[profile.release.package.{name}]\nopt-level = 0\n"))
        .collect();
    let manifest = files.get_mut(Path::new("Cargo.toml")).expect("the workspace has a manifest");
    *manifest = manifest.replacen(
        concat!("\nversion = \"", env!("CARGO_PKG_VERSION")),
        &format!("\nversion = \"{RELEASE}"),
        1,
    );
    *manifest += &profiles;
}

/// Writes only the files that have changed, so that Cargo does not rebuild the others.
fn write_copy(files: &BTreeMap<PathBuf, String>) -> io::Result<()> {
    let mut existing = BTreeMap::new();
    fs::create_dir_all(COPY)?;
    read_tree(Path::new(COPY), &mut existing)?;
    for (path, text) in files {
        let path = Path::new(COPY).join(path);
        if existing.remove(&path).as_ref() != Some(text) {
            fs::create_dir_all(path.parent().expect("it is inside the copy"))?;
            fs::write(path, text)?;
        }
    }
    existing.into_keys().try_for_each(fs::remove_file)
}
