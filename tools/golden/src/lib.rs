//! Golden files, which guard the formats that cross between releases.
//!
//! Each crate that defines such a format has a test that lists its top-level types. For each format version there is a
//! text file in `tools/golden/vN`, with three kinds of line:
//!
//! | Line | It holds | It must |
//! |---|---|---|
//! | `type` | The fields of a struct or a variant, in order, for every type that the top-level ones contain | still be true |
//! | `sample` | An encoded value. Together the samples have every variant | decode, and encode to the same bytes |
//! | `bytes` | The output of an encoder that is written by hand | still be the same |
//!
//! `docs/design/formats.md` says how to change a format.

mod tracer;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::{env, fs};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_types::format::{self, FormatError, FormatVersion, VersionRange};

use crate::tracer::Tracer;

/// This many random values of a type are enough to reach even a deeply nested variant.
const VALUES_PER_TYPE: usize = 5000;
const SAMPLE: &str = "sample ";
/// Plans and lists of files are sent in the oldest version that can hold them, so the layouts of 12 still cross releases.
const SPOKEN: VersionRange = VersionRange { oldest: FormatVersion(12), newest: FormatVersion::NEWEST };

const ADVICE: &str = "\
A format that other releases read has changed, so a rolling upgrade would break.
- If this format version has been released, do not edit its golden files. Raise FormatVersion::NEWEST, unless it has
  been raised since the last release, and mark each new field or variant with Since or OptionalSince.
- If this is the newest version and it has not been released, write its golden files again:
      UPDATE_GOLDEN=1 cargo xtask test --lib --test upgrade golden
- If only a name has changed, change it in the golden files too. Names are not encoded.
See docs/design/formats.md.";

type RoundTrip = fn(FormatVersion, &[u8]) -> Result<Vec<u8>, FormatError>;

/// The formats of one crate, as this build has them in one version.
pub struct Formats {
    version: FormatVersion,
    tracer: Tracer,
    samples: BTreeSet<String>,
    round_trips: BTreeMap<&'static str, RoundTrip>,
}

impl Formats {
    /// Whether values of this version are still sent. An older one has only the formats that are stored.
    pub fn is_spoken(&self) -> bool {
        SPOKEN.contains(self.version)
    }

    /// Adds a top-level type, and every type that it contains.
    pub fn add<T: Serialize + DeserializeOwned>(&mut self, name: &'static str) {
        self.round_trips.insert(name, |version, bytes| format::encode(version, &format::decode::<T>(bytes)?));
        for _ in 0..VALUES_PER_TYPE {
            let known = self.tracer.lines.len();
            let value: T = format::with_version(self.version, || self.tracer.generate(name));
            if self.tracer.lines.len() > known
                && let Ok(bytes) = format::encode(self.version, &value)
            {
                self.samples.insert(format!("{SAMPLE}{name} {}", to_hex(&bytes)));
            }
        }
    }

    /// Adds a value whose type has an encoder that is written by hand.
    pub fn add_value(&mut self, name: &str, value: &impl Serialize) {
        self.add_bytes(name, &format::encode(self.version, value).expect("every version can hold the value"));
    }

    pub fn add_bytes(&mut self, name: &str, bytes: &[u8]) {
        self.tracer.lines.insert(format!("bytes {name} {}", to_hex(bytes)));
    }

    /// Returns the lines that are no longer true, and those that the newest version's file lacks.
    fn differences(&self, golden: &str) -> Vec<String> {
        let is_true = |line: &str| match line.strip_prefix(SAMPLE).and_then(|rest| rest.split_once(' ')) {
            Some((name, hex)) => self.round_trips.get(name).is_some_and(|round_trip| {
                round_trip(self.version, &from_hex(hex)).is_ok_and(|bytes| to_hex(&bytes) == hex)
            }),
            None => self.tracer.lines.contains(line),
        };
        let lines: BTreeSet<&str> = golden.lines().collect();
        let broken = lines.iter().filter(|line| !is_true(line)).map(|line| format!("- {line:.600}"));
        // In an older version, the tracer also finds the variants that were added later.
        let is_new = |line: &&String| self.version == FormatVersion::NEWEST && !lines.contains(line.as_str());
        broken.chain(self.tracer.lines.iter().filter(is_new).map(|line| format!("+ {line:.600}"))).collect()
    }
}

/// Panics, with advice, unless the formats that `describe` adds match the golden files called `name`.
pub fn check(name: &str, describe: impl Fn(&mut Formats)) {
    check_versions(SPOKEN, name, describe);
}

/// As [`check`], for formats that are stored, and so must be read in every version that has been released.
pub fn check_stored(name: &str, describe: impl Fn(&mut Formats)) {
    check_versions(VersionRange::READABLE, name, describe);
}

fn check_versions(versions: VersionRange, name: &str, describe: impl Fn(&mut Formats)) {
    for version in versions.iter() {
        let mut formats = Formats {
            version,
            tracer: Tracer::default(),
            samples: BTreeSet::new(),
            round_trips: BTreeMap::new(),
        };
        describe(&mut formats);
        let folder = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join(format!("v{version}"));
        let path = folder.join(format!("{name}.txt"));
        let differences = formats.differences(&fs::read_to_string(&path).unwrap_or_default());
        if differences.is_empty() {
            continue;
        }
        let may_update = version == FormatVersion::NEWEST && env::var_os("UPDATE_GOLDEN").is_some();
        assert!(may_update, "{}:\n{}\n\n{ADVICE}", path.display(), differences.join("\n"));
        let lines = formats.tracer.lines.iter().chain(&formats.samples);
        let text: String = lines.map(|line| format!("{line}\n")).collect();
        fs::create_dir_all(folder).and_then(|()| fs::write(path, text)).expect("the source is writable");
    }
}

fn to_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn from_hex(hex: &str) -> Vec<u8> {
    (0..hex.len()).step_by(2).filter_map(|at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok()).collect()
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;
    use tidewater_types::format::Since;

    use super::*;

    fn formats<T: Serialize + DeserializeOwned>() -> Formats {
        let version = FormatVersion::NEWEST;
        let mut formats = Formats {
            version,
            tracer: Tracer::default(),
            samples: BTreeSet::new(),
            round_trips: BTreeMap::new(),
        };
        formats.add::<Option<Result<u8, T>>>("root");
        formats
    }

    /// Returns whether a struct with these fields passes for one with the fields `rows` and `bytes`.
    macro_rules! is_compatible {
        ($($fields:tt)*) => {{
            let golden = {
                #[derive(Serialize, Deserialize)]
                struct Report { rows: u64, bytes: u64 }
                let Formats { tracer, samples, .. } = formats::<Report>();
                Vec::from_iter(tracer.lines.into_iter().chain(samples)).join("\n")
            };
            #[derive(Serialize, Deserialize)]
            struct Report { $($fields)* }
            formats::<Report>().differences(&golden).is_empty()
        }};
    }

    #[test]
    fn only_a_field_of_a_later_version_may_be_added() {
        assert!(is_compatible!(rows: u64, bytes: u64));
        assert!(is_compatible!(rows: u64, #[serde(with = "Since::<255>")] files: u64, bytes: u64));
        assert!(!is_compatible!(rows: u64, bytes: u64, files: u64));
        assert!(!is_compatible!(bytes: u64, rows: u64));
        assert!(!is_compatible!(rows: u32, bytes: u64));
        assert!(!is_compatible!(rows: u64));
    }
}
