//! Starts the program on emulated processors.

use std::process::Command;

use crate::common::BINARY;

#[test]
fn an_old_processor_gets_a_message_instead_of_an_illegal_instruction() {
    // Ivy Bridge has AVX but not AVX2, and Haswell is the first that has all of x86-64-v3.
    for (model, is_supported) in [("qemu64", false), ("IvyBridge", false), ("Haswell", true)] {
        let output = Command::new("qemu-x86_64").args(["-cpu", model, BINARY, "--version"]).output();
        let output = output.expect("`cargo xtask setup` installs QEMU");
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(if is_supported { 0 } else { 2 }), "{model}: {stderr}");
        assert_eq!(stderr.contains("needs an x86-64-v3 processor"), !is_supported, "{model}: {stderr}");
    }
}
