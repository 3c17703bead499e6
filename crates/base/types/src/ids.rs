//! Identifiers. None is ever reused, except an elastic worker's.

use std::fmt;
use std::hash::{DefaultHasher, Hasher};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Identifies a cluster. The founder draws it at random, so that two clusters on the same addresses never mix.
/// Zero means that it is not known yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for ClusterId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = u64::from_str_radix(text, 16).ok().filter(|&id| id != 0);
        id.map(Self).ok_or("a cluster's id is 16 hexadecimal digits, as `cluster status` shows it")
    }
}

/// Identifies a worker. The log numbers the members, and one that loses its disk rejoins under a new id.
///
/// An elastic worker's id is a hash of its address. So no leader has to assign it, the address of an id never changes,
/// and a new process at an address counts as a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId(pub u64);

impl WorkerId {
    const ELASTIC_BITS: u32 = 48;
    const FIRST_ELASTIC: u64 = 1 << Self::ELASTIC_BITS;

    /// Returns the id of the elastic worker at this address. Two of 4,000 have the same id once in 35 million times,
    /// and the leader then refuses the second.
    pub fn elastic(address: &str) -> Self {
        let mut hasher = DefaultHasher::new();
        hasher.write(address.as_bytes());
        Self(Self::FIRST_ELASTIC + hasher.finish() % Self::FIRST_ELASTIC)
    }

    pub fn is_elastic(self) -> bool {
        self.0 >> Self::ELASTIC_BITS == 1
    }

    /// The worker's role, as users are shown it.
    pub fn role(self) -> &'static str {
        if self.is_elastic() { "elastic" } else { "member" }
    }
}

impl fmt::Display for WorkerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.is_elastic() {
            true => write!(f, "e{:012x}", self.0 - Self::FIRST_ELASTIC),
            false => write!(f, "w{}", self.0),
        }
    }
}

impl FromStr for WorkerId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = text.strip_prefix('w').and_then(|digits| digits.parse().ok());
        let hash = text.strip_prefix('e').and_then(|digits| u64::from_str_radix(digits, 16).ok());
        let elastic = hash.filter(|&hash| hash < Self::FIRST_ELASTIC).map(|hash| Self::FIRST_ELASTIC + hash);
        number.or(elastic).map(Self).ok_or_else(|| format!("'{text}' is not a worker's id, such as w7"))
    }
}

/// Defines a 64-bit id that is written as 16 hexadecimal digits.
macro_rules! hex_id {
    ($(#[$doc:meta])* $name:ident, $what:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{:016x}", self.0)
            }
        }

        impl FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                u64::from_str_radix(text, 16)
                    .map(Self)
                    .map_err(|_| format!("'{text}' is not {}'s id, which is 16 hexadecimal digits", $what))
            }
        }
    };
}

hex_id!(
    /// Identifies a job. The client chooses it before submitting, so it can ask about the job even if the reply is
    /// lost.
    JobId,
    "a job"
);

hex_id!(
    /// Identifies a table's file. The writer chooses it at random, so two attempts never write the same file.
    FileId,
    "a file"
);

/// A stage's position among [`crate::StageNode::all`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StageId(pub u16);

/// Identifies one attempt of a task, and also the run that the attempt produces.
///
/// A Raft term has at most one leader, so two leaders never assign the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    pub term: u32,
    pub serial: u32,
}

impl fmt::Display for AttemptId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.term, self.serial)
    }
}
