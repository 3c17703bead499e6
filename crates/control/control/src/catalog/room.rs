//! The checks that keep the catalog's tables and plans within the memory of the smallest worker.

use bytes::Bytes;
use tidewater_memory::WorkerBudget;
use tidewater_types::format::FormatVersion;
use tidewater_types::{ByteCount, Failure, FileLocation, InputFile, JobPlan, SaveMode};

use super::{Catalog, TableFile, TableStatus, refusal, stored_schema};
use crate::protocol::CatalogVersion;

/// Unnamed results may always take the catalog's budget divided by this. That is part of format version 11.
const RESULT_RESERVE_DIVISOR: u64 = 8;

impl Catalog {
    /// Refuses if the tables would exceed their budget on the worker with the smallest memory cap.
    pub fn check_memory_budget(&self, more_files: usize) -> Result<(), Failure> {
        self.check_memory_budget_without(ByteCount(0), more_files)
    }

    /// As [`Self::check_memory_budget`], once retired versions with the footprint `purged` have gone.
    pub fn check_memory_budget_without(&self, purged: ByteCount, more_files: usize) -> Result<(), Failure> {
        self.check_footprint(ByteCount(self.tables.footprint(more_files).0 - purged.0))
    }

    pub(super) fn check_footprint(&self, footprint: ByteCount) -> Result<(), Failure> {
        let cap = self.members.smallest_cap();
        let room = WorkerBudget::max_catalog_size(cap);
        if footprint + self.definitions.footprint() + self.jobs.past_writes_size() > room {
            return Err(refusal(format!(
                "the list of tables and their files would outgrow the {room} that a worker of {cap} keeps \
                 for it: drop a table, let the results that are kept expire, or give the workers more memory"
            )));
        }
        Ok(())
    }

    /// Refuses a save that the catalog has no room for. Only the leader checks this, so saves that commit together can
    /// exceed the budget a little.
    pub fn check_room_for_save(
        &self,
        name: &str,
        mode: SaveMode,
        schema: &Bytes,
        files: usize,
    ) -> Result<(), Failure> {
        self.tables.check_room_for_name(name)?;
        let schema = stored_schema::pack(self.members.cluster_version(), schema);
        self.check_footprint(self.tables.footprint_after_save(name, mode, &schema, files))
    }

    /// Refuses an unnamed result. Results have a little room beyond the budget, so that full tables can still be read.
    /// `purged` is the footprint of the retired versions that are taken to have gone.
    pub fn check_room_for_result(&self, purged: ByteCount, files: usize) -> Result<(), Failure> {
        let room = WorkerBudget::max_catalog_size(self.members.smallest_cap());
        let added = self.tables.footprint(files).0 - self.tables.footprint(0).0;
        let results = self.tables.footprint_of(TableStatus::Unnamed).0 + added;
        if results <= room.0 / RESULT_RESERVE_DIVISOR
            && self.tables.footprint_of(TableStatus::Retired).0 - purged.0 <= room.0
        {
            return Ok(());
        }
        self.check_memory_budget_without(purged, files)
    }

    /// Refuses to start a swap if the catalog is over its budget, and readers keep more than a few retired files in it.
    pub fn check_room_for_swap(&self, purged: ByteCount) -> Result<(), Failure> {
        let room = WorkerBudget::max_catalog_size(self.members.smallest_cap());
        if self.tables.footprint_of(TableStatus::Retired).0 - purged.0 <= room.0 / RESULT_RESERVE_DIVISOR {
            return Ok(());
        }
        self.check_memory_budget_without(purged, 0)
    }

    /// The check that decides whether an upload is published, if `purged` is zero.
    pub fn check_room_for_upload(
        &self,
        is_named: bool,
        purged: ByteCount,
        files: usize,
    ) -> Result<(), Failure> {
        if !is_named && self.members.cluster_version() >= FormatVersion::V11 {
            self.check_room_for_result(purged, files)
        } else {
            self.check_memory_budget_without(purged, files)
        }
    }

    /// Refuses a plan that would leave too little memory for tasks on the smallest worker.
    pub fn check_plan(&self, plan: &[u8]) -> Result<(), Failure> {
        self.check_plan_size(ByteCount(plan.len() as u64))
    }

    /// Adds its table's files to each input that lists none. A short plan can name a table many times, so this stops
    /// as soon as the lists alone are more than [`Self::check_plan`] allows for the whole plan.
    pub fn list_files(&self, plan: &mut JobPlan, reads: &[Option<CatalogVersion>]) -> Result<(), Failure> {
        let input_file = |file: &TableFile| {
            InputFile::new(FileLocation::Stored { id: file.id, holders: file.holders().collect() }, file.size)
        };
        let mut listed = ByteCount(0);
        for (input, read) in plan.all_inputs_mut().zip(reads) {
            if let Some(version) = read.filter(|_| input.files.is_empty()) {
                input.files = self.tables.files_of(version).into_iter().map(input_file).collect();
            }
            listed += input.files.packed_size();
            self.check_plan_size(listed)?;
        }
        Ok(())
    }

    fn check_plan_size(&self, size: ByteCount) -> Result<(), Failure> {
        let cap = self.members.smallest_cap();
        let limit = WorkerBudget::max_plan_size(cap);
        if size > limit {
            return Err(refusal(format!(
                "the job's plan and list of files take at least {size}, and a worker of {cap} has room for \
                 {limit}: read fewer, larger files"
            )));
        }
        Ok(())
    }
}
