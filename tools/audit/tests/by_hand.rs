//! Tests the commands that add externally caused faults to a history.

use std::fs;
use std::process::Command;

#[test]
fn what_is_noted_by_hand_is_counted_and_judged() {
    let history = tempfile::NamedTempFile::new().unwrap();
    let audit = |verb: &str, rest: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater-audit"));
        let output = command.arg(verb).arg(history.path()).args(rest).output().unwrap();
        (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
    };
    audit("injected", &["power-loss", "a:7440,b:7440"]);
    audit("healing", &[]);
    audit("recovered", &[]);
    let (code, report) = audit("check", &[]);
    assert!(code == 0 && report.contains("2  fault: PowerLoss"), "{report}");

    let observation = r#"{"observed": {"at": 0, "observation": {"ignored_sigterm": {"worker": "a:7440"}}}}"#;
    fs::write(&history, fs::read_to_string(&history).unwrap() + observation).unwrap();
    let (code, report) = audit("check", &[]);
    assert!(code == 1 && report.contains("BROKEN Ends"), "{report}");
}
