//! The operations that merge two aggregate states.

/// How two values of a state vector are merged. Each operation is associative and commutative.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MergeOp {
    /// Addition. On overflow, `carry` is added to the next vector, or subtracted from it if the sum fell.
    Add {
        carry: i64,
    },
    Min,
    Max,
    /// A vector of byte strings with their own merge function. An empty string means that there is no state.
    Opaque(&'static Opaque),
}

impl MergeOp {
    /// For vectors that count rows, which never wrap.
    pub const COUNT: Self = Self::Add { carry: 0 };

    /// Whether its states are the input's own strings, whose length only the memory cap limits.
    pub fn holds_strings(self) -> bool {
        matches!(self, Self::Opaque(opaque) if opaque.max_bytes == 0)
    }

    /// Whether its states grow with their groups.
    pub fn collects(self) -> bool {
        matches!(self, Self::Opaque(opaque) if crate::function::collect::is_collection(opaque))
    }

    /// How large merging can make an opaque state.
    pub fn max_bytes(self) -> usize {
        if let Self::Opaque(opaque) = self { opaque.max_bytes } else { 0 }
    }

    /// The value that changes nothing.
    pub fn identity(self) -> i64 {
        match self {
            Self::Min => i64::MAX,
            Self::Max => i64::MIN,
            Self::Add { .. } | Self::Opaque(_) => 0,
        }
    }
}

/// Merges the second state into the first. The function either updates the first state in place, or writes a
/// replacement for it to the third argument, which starts empty. Neither state is empty.
pub type Merge = fn(&mut [u8], &[u8], &mut Vec<u8>);

/// How two byte strings of state become one. It must be a `static`, since its address identifies it.
#[derive(Debug)]
pub struct Opaque {
    /// It must be associative and commutative, since states meet in any order.
    pub merge: Merge,
    /// A merged state takes at most this many bytes, or as many as the longer of its two inputs, unless it [collects](MergeOp::collects).
    pub max_bytes: usize,
    /// Whether merging a state with itself changes nothing.
    pub is_idempotent: bool,
}

impl PartialEq for Opaque {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Eq for Opaque {}
