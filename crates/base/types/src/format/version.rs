//! Format versions, and the builds that support them.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One number for all the wire and disk formats. A release raises it by one if it changes any of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormatVersion(pub u8);

impl FormatVersion {
    /// The version of release 0.2.0. The handshakes of earlier builds used the numbers below it. Stored values keep
    /// the version in which they were written, so every release reads all versions from this one on.
    pub const FIRST: Self = Self(10);
    /// The oldest version that this program speaks or works in. A log of an older version is migrated to this one.
    pub const OLDEST: Self = Self(14);
    pub const NEWEST: Self = Self(15);
    /// The version of release 0.2.1, for replaying the logs that it and its predecessor wrote.
    pub const V11: Self = Self(11);
    pub const V13: Self = Self(13);
    pub const V14: Self = Self(14);
    pub const V15: Self = Self(15);
}

impl Default for FormatVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VersionRange {
    pub oldest: FormatVersion,
    pub newest: FormatVersion,
}

impl VersionRange {
    /// The versions that this program supports.
    pub const CURRENT: Self = Self { oldest: FormatVersion::OLDEST, newest: FormatVersion::NEWEST };
    /// The versions of the values that this program can decode.
    pub const READABLE: Self = Self { oldest: FormatVersion::FIRST, newest: FormatVersion::NEWEST };

    pub fn contains(self, version: FormatVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    pub fn iter(self) -> impl Iterator<Item = FormatVersion> {
        (self.oldest.0..=self.newest.0).map(FormatVersion)
    }

    /// Returns the newest version that both ranges contain.
    pub fn negotiate(self, other: Self) -> Option<FormatVersion> {
        Some(self.newest.min(other.newest))
            .filter(|&version| self.contains(version) && other.contains(version))
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { oldest, newest } if oldest == newest => write!(f, "version {newest}"),
            Self { oldest, newest } => write!(f, "versions {oldest} to {newest}"),
        }
    }
}

/// The major, minor and patch numbers of a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release(pub [u16; 3]);

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(f, "{major}.{minor}.{patch}")
    }
}

/// The program that a worker runs. Only workers of equal builds share the tasks of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Build {
    pub release: Release,
    pub formats: VersionRange,
}

impl Build {
    pub const CURRENT: Self = Self {
        release: Release([
            parse(env!("CARGO_PKG_VERSION_MAJOR")),
            parse(env!("CARGO_PKG_VERSION_MINOR")),
            parse(env!("CARGO_PKG_VERSION_PATCH")),
        ]),
        formats: VersionRange::CURRENT,
    };

    /// Says why this build cannot work with a cluster of that version, and what to do about it.
    pub fn refusal(self, cluster: FormatVersion) -> String {
        let Self { release, formats } = self;
        let advice = match cluster > formats.newest {
            true => {
                "Run the release that the other workers run: an upgrade cannot be rolled back once it is finalized"
            }
            false => {
                "Run `tidewater cluster finalize` on the release before this one, or stop every worker and start them all \
                 with this release"
            }
        };
        format!(
            "the cluster has format version {cluster}, and release {release} supports {formats}. {advice}"
        )
    }
}

const fn parse(number: &str) -> u16 {
    match u16::from_str_radix(number, 10) {
        Ok(number) => number,
        Err(_) => panic!("a part of the package's version is too large"),
    }
}
