//! Decides, before a job runs, whether a table's writer features allow a commit.
//!
//! A protocol lists the features that a table *may* use. Writer version 4, for one, allows `CHECK` constraints and
//! generated columns to any table with a change data feed. The kernel refuses a protocol that has a feature which it
//! lacks, so it is shown one without those that the table does not use. A commit of data writes no protocol.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use delta_kernel::actions::{Metadata, Protocol};
use delta_kernel::snapshot::SnapshotRef;
use delta_kernel::table_configuration::TableConfiguration;
use delta_kernel::table_features::TableFeature::{self, *};
use delta_kernel::{KernelResult, Snapshot};

/// The first writer version that lists its features.
const LISTING_VERSION: i32 = 7;
const LISTING_READER_VERSION: i32 = 3;
/// The features that earlier versions imply.
const IMPLIED: [TableFeature; 7] = [
    AppendOnly,
    Invariants,
    CheckConstraints,
    ChangeDataFeed,
    GeneratedColumns,
    ColumnMapping,
    IdentityColumns,
];

/// The features whose rules this writer keeps, or whose use it refuses. The kernel accepts more, and leaves their rules to its caller.
const HONORED: [&str; 21] = [
    "appendOnly",
    "changeDataFeed",
    "checkConstraints",
    "clustering",
    "columnMapping",
    "deletionVectors",
    "domainMetadata",
    "generatedColumns",
    "identityColumns",
    "inCommitTimestamp",
    "invariants",
    "rowTracking",
    "timestampNtz",
    "typeWidening",
    "typeWidening-preview",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantShredding",
    "variantShredding-preview",
    "variantType",
    "variantType-preview",
];

pub(super) fn unsupported_feature(snapshot: &Snapshot) -> Option<String> {
    let features = snapshot.table_configuration().protocol().writer_features()?;
    let mut names =
        features.iter().filter_map(|feature| serde_json::json!(feature).as_str().map(String::from));
    names.find(|name| !HONORED.contains(&name.as_str()))
}

pub(super) fn without_unused_features(snapshot: SnapshotRef) -> KernelResult<SnapshotRef> {
    let metadata = snapshot.table_configuration().metadata();
    let schema = metadata.schema_string().to_lowercase();
    let has_constraints =
        metadata.configuration().keys().any(|key| key.to_lowercase().starts_with("delta.constraints."));
    let matters = |feature: &&TableFeature| match feature {
        CheckConstraints => has_constraints,
        GeneratedColumns => schema.contains("\"delta.generationexpression\""),
        IdentityColumns => schema.contains("\"delta.identity."),
        // A statement that would need a default is refused.
        AllowColumnDefaults => false,
        _ => true,
    };
    let table = snapshot.table_configuration();
    let protocol = table.protocol();
    let implied = Vec::from_iter(IMPLIED.into_iter().filter(|feature| table.is_feature_supported(feature)));
    let allowed = protocol.writer_features().unwrap_or(&implied);
    let used = Vec::from_iter(allowed.iter().filter(matters).cloned());
    if used.len() == allowed.len() || protocol.min_writer_version() > LISTING_VERSION {
        return Ok(snapshot);
    }
    let reader_features = protocol.reader_features().map(<[_]>::to_vec);
    let protocol =
        Protocol::try_new(protocol.min_reader_version(), LISTING_VERSION, reader_features, Some(used))?;
    with_protocol(&snapshot, protocol)
}

pub(super) fn with_protocol(snapshot: &Snapshot, protocol: Protocol) -> KernelResult<SnapshotRef> {
    with_definition(snapshot, snapshot.table_configuration().metadata().clone(), protocol)
}

pub(super) fn with_definition(
    snapshot: &Snapshot,
    metadata: Metadata,
    protocol: Protocol,
) -> KernelResult<SnapshotRef> {
    let table = snapshot.table_configuration();
    let table = TableConfiguration::try_new(metadata, protocol, table.table_root().clone(), table.version())?;
    Snapshot::new(snapshot.log_segment().clone(), table).map(Arc::new)
}

/// Whether the table can get this column only together with the feature `timestampNtz`.
pub(super) fn needs_local_times(snapshot: &Snapshot, column: &Field) -> bool {
    tidewater_nested::leaves(column.data_type()).iter().any(|it| matches!(it, DataType::Timestamp(_, None)))
        && !snapshot.table_configuration().is_feature_supported(&TimestampWithoutTimezone)
}

/// Returns the table's protocol with more features. All but `appendOnly` concern readers too.
pub(super) fn protocol_with(table: &TableConfiguration, features: &[TableFeature]) -> KernelResult<Protocol> {
    let implied = Vec::from_iter(IMPLIED.into_iter().filter(|feature| table.is_feature_supported(feature)));
    let implied_for_readers = Vec::from_iter(implied.contains(&ColumnMapping).then_some(ColumnMapping));
    let protocol = table.protocol();
    let writers = [protocol.writer_features().unwrap_or(&implied), features].concat();
    let for_readers = Vec::from_iter(features.iter().filter(|it| **it != AppendOnly).cloned());
    let (version, readers) = match for_readers.is_empty() {
        true => (protocol.min_reader_version(), protocol.reader_features().map(<[_]>::to_vec)),
        false => (
            LISTING_READER_VERSION,
            Some([protocol.reader_features().unwrap_or(&implied_for_readers), &for_readers].concat()),
        ),
    };
    Protocol::try_new(version, LISTING_VERSION, readers, Some(writers))
}
