//! The statements that only keep Spark's caches, statistics, sort orders and lists of partitions up to date.
//!
//! Each is read to its end all the same. Otherwise a missing semicolon would make the next statement a part of it.

use super::statements::{Outcome, Reader, unsupported};

impl Reader<'_> {
    /// Returns false, and takes nothing, at any other statement.
    pub(super) fn ignored_statement(&mut self) -> Outcome<bool> {
        if self.takes("ANALYZE TABLE") {
            self.table()?;
            self.partition_entries()?;
            if !self.takes("COMPUTE STATISTICS") {
                return self.expected("COMPUTE STATISTICS");
            } else if self.takes("FOR COLUMNS") {
                self.separated(Self::table)?;
            } else {
                self.takes_any(&["NOSCAN", "FOR ALL COLUMNS"]);
            }
        } else if self.takes_any(&["MSCK REPAIR TABLE", "REPAIR TABLE"]) {
            self.table()?;
            self.takes_any(&["ADD PARTITIONS", "DROP PARTITIONS", "SYNC PARTITIONS"]);
        } else if self.takes_any(&["REFRESH TABLE", "UNCACHE TABLE IF EXISTS", "UNCACHE TABLE"]) {
            self.table()?;
        } else {
            return Ok(self.takes("CLEAR CACHE"));
        }
        Ok(true)
    }

    /// Reads what follows the table of an ALTER TABLE. Returns false, and takes nothing, at any other alteration.
    pub(super) fn ignored_alteration(&mut self) -> Outcome<bool> {
        let before = *self;
        if self.takes("WRITE") {
            // The order in which rows are written changes no answer.
            let is_distributed = self.takes("DISTRIBUTED BY PARTITION");
            if self.takes_any(&["ORDERED BY", "LOCALLY ORDERED BY"]) {
                self.sort_keys()?;
            } else if !self.takes("UNORDERED") && !is_distributed {
                return self.expected("ORDERED BY, DISTRIBUTED BY PARTITION or UNORDERED");
            }
            self.takes("DISTRIBUTED BY PARTITION");
        } else if self.takes_any(&["ADD IF NOT EXISTS", "ADD"]) && self.starts_with("partition") {
            if self.takes("PARTITION FIELD") {
                return unsupported("ADD PARTITION FIELD");
            }
            // A folder's partitions are found whenever it is read.
            while !self.partition_entries()?.is_empty() {
                if self.takes("LOCATION") {
                    return unsupported("a partition with a LOCATION of its own");
                }
            }
        } else {
            *self = before;
            return Ok(self.takes("RECOVER PARTITIONS"));
        }
        Ok(true)
    }

    fn sort_keys(&mut self) -> Outcome<()> {
        if self.has_list() {
            return self.list().map(drop);
        }
        self.separated(|key| {
            key.table()?;
            if key.has_list() {
                key.list()?;
            }
            key.takes_any(&["ASC", "DESC"]);
            Ok(key.takes_any(&["NULLS FIRST", "NULLS LAST"]))
        })
    }

    fn separated<T>(&mut self, item: impl Fn(&mut Self) -> Outcome<T>) -> Outcome<()> {
        item(self)?;
        while self.takes(",") {
            item(self)?;
        }
        Ok(())
    }

    fn takes_any(&mut self, choices: &[&str]) -> bool {
        choices.iter().any(|words| self.takes(words))
    }
}
