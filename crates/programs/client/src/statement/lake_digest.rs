//! A request's fingerprint, cut to the one number that a lake table records with its id.

use arrow::datatypes::Schema;
use tidewater_control::protocol::InputFingerprint;
use tidewater_datasource::encode_schema;
use tidewater_planner::PlanOverrides;
use tidewater_sql::StatementKind;
use tidewater_types::format::encode_oldest;
use tidewater_types::{Failure, OutputDestination};
use xxhash_rust::xxh3::xxh3_64;

use super::CheckedQuery;
use crate::fingerprint::FoundInput;
use crate::fingerprint::old::{fingerprint_statement, input_digests, with_declarations, with_definitions};
use crate::planner::{BindRequest, BoundStatement, StoredTable, TableSource};
use crate::{Client, Error, JobOptions, Result};

/// A digest has its layout, and then this many bits each for the request's text, for the files of its other tables, and
/// for those of them that it reads.
const PART_BITS: u32 = 20;
/// Release 0.3.0 recorded this layout, which covers no paths, views, macros or declared columns.
const FIRST_LAYOUT: i64 = 1;
const LAYOUT: i64 = 2;

impl CheckedQuery {
    pub(super) fn digest(&self) -> i64 {
        if self.identity.repeatable { self.digest_in(LAYOUT, Some(self.bound())) } else { 0 }
    }

    /// The table to change is left out, since the request changes it.
    fn other_inputs(&self, bound: &BoundStatement) -> Vec<FoundInput> {
        let inputs = self.found_inputs(bound).into_iter().zip(self.sources()).enumerate();
        let others = inputs.filter(|(table, (_, (_, path)))| {
            *path != self.changed_path() && !bound.target_names.contains(table)
        });
        others.map(|(_, (input, _))| input).collect()
    }

    fn digest_in(&self, layout: i64, bound: Option<&BoundStatement>) -> i64 {
        let text = self.environment.request_text(&self.sql);
        let inputs = bound.map_or(Vec::new(), |bound| self.other_inputs(bound));
        let parts = if layout == FIRST_LAYOUT {
            parts_of_first_layout(text, &inputs)
        } else {
            let paths = self.sources().filter_map(|(_, path)| path.filter(|_| path != self.changed_path()));
            let options = JobOptions {
                destination: OutputDestination::new(None, 0),
                overrides: PlanOverrides::default(),
            };
            let request = fingerprint_statement(&text, &Vec::from_iter(paths), &inputs, None, &options);
            let request = with_definitions(request, self.digest_definitions(), None);
            let request = with_declarations(request, bound.map_or(0, |it| it.declarations));
            let details = request.details.expect("a statement's fingerprint has details");
            let [listed, read] = input_digests(details.others)
                .map(|files| encode_oldest(&(files, details.other_files, request.options)));
            [encode_oldest(&(request.sql, request.path)), listed, read]
        };
        parts
            .iter()
            .fold(layout, |digest, part| digest << PART_BITS | (xxh3_64(part) >> (64 - PART_BITS)) as i64)
    }

    /// Fails unless this is the request that a lake table has recorded. It need not be possible to plan any more.
    pub(super) async fn check_recorded_request(
        &mut self,
        recorded: i64,
        client: Option<&Client>,
    ) -> Result<()> {
        let cause = match self.bind_tables(client).await {
            Ok(()) => return self.check_same_request(recorded, self.bound.as_ref()),
            Err(Error::Failed(cause)) => cause,
            Err(unknown) => return Err(unknown),
        };
        self.check_same_request(recorded, None)?;
        if let Some(listed) = self.list_inputs().await {
            return self.check_same_request(recorded, Some(&listed));
        }
        let is_gone = |input: &FoundInput| matches!(input, FoundInput::Other(InputFingerprint::Absent));
        if self.unplanned_inputs().await?.iter().any(is_gone) {
            return Ok(());
        }
        Err(Error::CommitUnknown(format!(
            "the table was changed under this request id, and the input cannot be compared with that request's: {cause}"
        )))
    }

    /// Lists the files of its other tables, by binding a query that uses none of them. The table to change may be gone.
    async fn list_inputs(&self) -> Option<BoundStatement> {
        let mut request =
            BindRequest { sql: "SELECT 1".into(), kind: StatementKind::Query, ..self.bind_request()? };
        for (_, source) in &mut request.tables {
            if matches!(source, TableSource::Path(path) if Some(path.as_str()) == self.changed_path()) {
                *source = TableSource::Stored(StoredTable {
                    files: Vec::new(),
                    schema: encode_schema(&Schema::empty()),
                });
            }
        }
        self.planner.renewed().bind(request).await.ok()
    }

    /// As on a cluster, a retry may list more files or read fewer, and its input may be gone. Without `bound`, only the
    /// text and the paths are compared.
    pub(super) fn check_same_request(&self, recorded: i64, bound: Option<&BoundStatement>) -> Result<()> {
        let difference = recorded ^ self.digest_in(recorded >> (3 * PART_BITS), bound);
        let [text, listed, read] =
            [2, 1, 0].map(|part| difference >> (part * PART_BITS) & ((1 << PART_BITS) - 1));
        let is_comparable =
            |inputs: Vec<_>| inputs.is_empty() || !inputs.iter().all(|it| matches!(it, FoundInput::Empty));
        let difference = match (text, listed, read) {
            (1.., _, _) => "had different SQL, or a different --table",
            (_, 1.., 1..) if bound.is_some_and(|bound| is_comparable(self.other_inputs(bound))) => {
                "read other files, or used a view or a macro that has changed since"
            }
            _ => return Ok(()),
        };
        Err(Failure::invalid(format!(
            "the table was changed under this request id by a request that {difference}. Use a new request id only if \
             this request should run in addition to it"
        ))
        .into())
    }
}

fn parts_of_first_layout(text: String, inputs: &[FoundInput]) -> [Vec<u8>; 3] {
    let (listed, read): (Vec<_>, Vec<_>) = inputs
        .iter()
        .map(|input| match *input {
            FoundInput::Other(InputFingerprint::Files { listed, read }) => ((listed, 0), (read, 0)),
            FoundInput::Cluster { state, .. } => ((state.version, state.files), (state.version, state.files)),
            _ => Default::default(),
        })
        .unzip();
    [text.into_bytes(), encode_oldest(&listed), encode_oldest(&read)]
}
