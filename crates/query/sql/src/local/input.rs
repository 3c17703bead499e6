//! The leaves of a local plan: the results of its jobs, and the tables that it scans itself.

use std::collections::HashMap;
use std::fmt;
use std::sync::{Arc, Mutex};

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExprRef};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties, StatisticsArgs,
};
use datafusion_common::stats::Precision;
use datafusion_common::tree_node::TreeNodeRecursion;
use datafusion_common::{DataFusionError, Result, Statistics};
use datafusion_expr::{Expr, TableType};
use tidewater_expr::{PruningPredicate, ScalarExpr};
use tidewater_types::{ByteCount, Failure};

/// Each thread must have this much input, so that small results keep their order and start no threads.
pub const MIN_INPUT_PER_THREAD: ByteCount = ByteCount::mib(2);

pub type Batches = Box<dyn Iterator<Item = Result<RecordBatch, Failure>> + Send>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputId {
    /// A position in [`crate::PlanningCatalog::tables`].
    Table(usize),
    /// A position in [`crate::QueryPhase::jobs`].
    JobResult(usize),
}

/// Supplies the rows that a local plan reads.
pub trait LocalInputs: Send + Sync {
    /// The size of an input's files, or `None` for the result of a job that has not run.
    fn size(&self, input: InputId) -> Option<ByteCount>;

    /// Reads these columns in their logical types. It may skip whatever the predicate rules out. The rows are
    /// in order only if there is one partition.
    fn scan(
        &self,
        input: InputId,
        columns: SchemaRef,
        pruning: Option<PruningPredicate>,
        partitions: usize,
    ) -> Result<Vec<Batches>, Failure>;
}

/// The inputs of a plan that is only checked.
pub struct UnknownInputs;

impl LocalInputs for UnknownInputs {
    fn size(&self, _: InputId) -> Option<ByteCount> {
        None
    }

    fn scan(
        &self,
        _: InputId,
        _: SchemaRef,
        _: Option<PruningPredicate>,
        _: usize,
    ) -> Result<Vec<Batches>, Failure> {
        Err(Failure::internal("a plan that is only checked was run"))
    }
}

/// Carries the inputs through DataFusion's session to the leaves.
pub struct InputsExtension(pub Arc<dyn LocalInputs>);

#[derive(Clone, Debug)]
pub struct InputProvider {
    pub id: InputId,
    /// What EXPLAIN calls it.
    pub description: String,
    /// The columns as they are stored.
    pub stored: SchemaRef,
    /// The same columns, with the unique names that they have in the plan.
    pub renamed: SchemaRef,
    /// A filter over `stored` that the plan applies to this scan. It is used here only for pruning.
    pub filter: Option<ScalarExpr>,
    /// Whether the order of its rows can show in the result.
    pub keeps_order: bool,
}

#[async_trait::async_trait]
impl TableProvider for InputProvider {
    fn schema(&self) -> SchemaRef {
        self.renamed.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let projection = projection.map_or_else(|| Vec::from_iter(0..self.stored.fields().len()), Vec::from);
        let inputs: Arc<InputsExtension> =
            session.config().get_extension().expect("a local plan's session has its inputs");
        let size = inputs.0.size(self.id).filter(|_| !self.keeps_order).unwrap_or_default();
        let partitions =
            ((size.0 / MIN_INPUT_PER_THREAD.0) as usize).clamp(1, session.config().target_partitions());
        let properties = PlanProperties::new(
            EquivalenceProperties::new(self.renamed.project(&projection)?.into()),
            Partitioning::UnknownPartitioning(partitions),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        let position = |stored| projection.iter().position(|&projected| projected == stored);
        Ok(Arc::new(InputExec {
            id: self.id,
            description: self.description.clone(),
            columns: self.stored.project(&projection)?.into(),
            filter: self.filter.as_ref().and_then(|filter| filter.map_columns(&position)),
            inputs,
            unread: Mutex::default(),
            properties: properties.into(),
        }))
    }
}

struct InputExec {
    id: InputId,
    description: String,
    columns: SchemaRef,
    /// The filter for pruning, as an expression over `columns`.
    filter: Option<ScalarExpr>,
    inputs: Arc<InputsExtension>,
    /// The readers of the partitions that have not started. The first partition to start opens all of them.
    unread: Mutex<HashMap<usize, Batches>>,
    properties: Arc<PlanProperties>,
}

impl ExecutionPlan for InputExec {
    fn name(&self) -> &str {
        "InputExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&PhysicalExprRef) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn execute(&self, partition: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let mut unread = self.unread.lock().expect("a panic ends the process");
        if !unread.contains_key(&partition) {
            let pruning =
                self.filter.as_ref().map(|filter| PruningPredicate::for_filter(self.columns.clone(), filter));
            let count = self.properties.partitioning.partition_count();
            let partitions = self.inputs.0.scan(self.id, self.columns.clone(), pruning, count);
            unread
                .extend((0..).zip(partitions.map_err(|failure| DataFusionError::External(failure.into()))?));
        }
        let schema = self.schema();
        let batches = unread.remove(&partition).expect("each partition has been opened").map(move |batch| {
            let batch = batch.map_err(|failure| DataFusionError::External(failure.into()))?;
            let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
            Ok(RecordBatch::try_new_with_options(schema.clone(), batch.columns().to_vec(), &options)?)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), futures::stream::iter(batches))))
    }

    /// The size lets a hash join build its table from the smaller side.
    fn statistics_from_inputs(&self, _: &[Arc<Statistics>], _: &StatisticsArgs) -> Result<Arc<Statistics>> {
        /// Only the ratio of two estimates matters.
        const ASSUMED_ROW_BYTES: u64 = 16;
        let size = self.inputs.0.size(self.id);
        let estimate = |divisor| {
            size.map_or(Precision::Absent, |size| Precision::Inexact(size.0.div_ceil(divisor) as usize))
        };
        let unknown = Statistics::new_unknown(&self.schema());
        Ok(unknown.with_num_rows(estimate(ASSUMED_ROW_BYTES)).with_total_byte_size(estimate(1)).into())
    }
}

impl DisplayAs for InputExec {
    fn fmt_as(&self, _: DisplayFormatType, out: &mut fmt::Formatter) -> fmt::Result {
        let names = Vec::from_iter(self.columns.fields().iter().map(|field| field.name().as_str()));
        write!(out, "Read {}: [{}]", self.description, names.join(", "))
    }
}

impl fmt::Debug for InputExec {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, out)
    }
}
