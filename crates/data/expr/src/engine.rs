//! The engines whose answers Tidewater's scalar functions give.

use datafusion_common::{Result, exec_err};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Engine {
    Spark,
    DuckDb,
}

impl Engine {
    /// Its name in messages, in documents, and as the operand of a kernel that knows both engines' patterns.
    pub fn name(self) -> &'static str {
        match self {
            Self::Spark => "Spark",
            Self::DuckDb => "DuckDB",
        }
    }

    pub(crate) fn named(name: &str) -> Result<Self> {
        let found = [Self::Spark, Self::DuckDb].into_iter().find(|engine| engine.name() == name);
        found.map_or_else(|| exec_err!("there is no engine '{name:.40}'"), Ok)
    }
}
