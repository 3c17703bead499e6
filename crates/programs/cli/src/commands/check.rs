//! `tidewater check`, which says what a folder of Spark SQL scripts would need, and runs nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use tidewater_client::{Needs, SparkSession};
use tidewater_types::Failure;

use crate::args::{CheckArgs, Dialect};
use crate::error::{Result, invalid_path};
use crate::terminal::{count, print};

pub fn check(args: &CheckArgs) -> Result<()> {
    if args.dialect != Dialect::Spark {
        return Err(Failure::invalid("only scripts in the Spark dialect can be checked").into());
    }
    let session = SparkSession::new(&args.variables)?;
    let mut files = BTreeSet::new();
    args.paths.iter().try_for_each(|path| add_scripts(path, &mut files))?;
    if files.is_empty() {
        return Err(Failure::invalid("no file there ends in .sql or .hql").into());
    }
    let mut scripts = BTreeMap::new();
    for file in files {
        let needs = match std::fs::read_to_string(&file) {
            Ok(script) => session.clone().needs_of(&script)?,
            Err(error) => {
                Needs { refusals: vec![(1, format!("it cannot be read: {error}"))], ..Needs::default() }
            }
        };
        scripts.insert(file.display().to_string(), needs);
    }
    print(if args.json {
        serde_json::to_string_pretty(&scripts).expect("its keys are strings")
    } else {
        describe(&scripts)
    })?;
    match scripts.values().filter(|it| !it.refusals.is_empty()).count() {
        0 => Ok(()),
        refused => {
            Err(Failure::invalid(format!("{} would be refused", count(refused as u64, "script"))).into())
        }
    }
}

/// A file that is named is a script whatever its name. Hidden folders and links to folders are skipped.
fn add_scripts(path: &Path, files: &mut BTreeSet<PathBuf>) -> Result<()> {
    if !path.metadata().map_err(invalid_path(path))?.is_dir() {
        files.insert(path.into());
        return Ok(());
    }
    for entry in path.read_dir().map_err(invalid_path(path))? {
        let entry = entry.map_err(invalid_path(path))?;
        let name = entry.file_name().to_string_lossy().to_lowercase();
        if entry.file_type().is_ok_and(|it| it.is_dir()) && !name.starts_with('.') {
            add_scripts(&entry.path(), files)?;
        } else if name.ends_with(".sql") || name.ends_with(".hql") {
            files.insert(entry.path());
        }
    }
    Ok(())
}

fn describe(scripts: &BTreeMap<String, Needs>) -> String {
    let mut lines = Vec::new();
    let mut blocked = BTreeMap::<&str, BTreeSet<&str>>::new();
    for (file, needs) in scripts {
        lines.push(format!("{file}: {}", if needs.refusals.is_empty() { "accepted" } else { "refused" }));
        for (line, reason) in &needs.refusals {
            lines.push(format!("  line {line}: {reason}"));
            blocked.entry(reason).or_default().insert(file);
        }
        for (kind, names) in [("variables", &needs.variables), ("tables", &needs.tables)] {
            let list = Vec::from_iter(names.iter().map(String::as_str)).join(", ");
            lines.extend((!names.is_empty()).then(|| format!("  needs the {kind} {list}")));
        }
    }
    let mut reasons = Vec::from_iter(blocked);
    reasons.sort_by_key(|(_, files)| std::cmp::Reverse(files.len()));
    lines.extend((!reasons.is_empty()).then(|| "\nScripts  Reason".into()));
    lines.extend(reasons.iter().map(|(reason, files)| format!("{:>7}  {reason}", files.len())));
    let accepted = scripts.values().filter(|it| it.refusals.is_empty()).count();
    let total = count(scripts.len() as u64, "script");
    lines.push(format!(
        "\n{accepted} of {total} accepted. No table was opened, so columns and types are not checked."
    ));
    lines.join("\n")
}
