//! Everything that one worker decides.

pub mod protocol;
