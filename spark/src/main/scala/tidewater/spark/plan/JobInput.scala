package tidewater.spark.plan

import scala.collection.mutable

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.plans.physical.ClusteredDistribution
import org.apache.spark.sql.execution.{CoalesceExec, FileSourceScanExec, FilterExec, ProjectExec, SparkPlan}
import org.apache.spark.sql.execution.datasources.LogicalRelation
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec

import tidewater.spark.Unsupported
import tidewater.spark.scan.{FileList, TableScan}

/**
 * The rows below an aggregation: projections, filters and repartitioning over one table.
 *
 * Spark plans them as it would for itself, and its physical plan is what is translated. So Spark, Delta and Iceberg
 * choose the files, and a filter that they apply in full, such as one on partition columns, may be any expression.
 */
final class JobInput(plan: LogicalPlan, session: SparkSession) {
  private val physical: SparkPlan = {
    JobInput.checkShape(plan)
    val state = session.sessionState
    state.planner.plan(ReturnAnswer(state.optimizer.execute(plan))).next()
  }
  val scan: TableScan = TableScan(physical.collectLeaves().head)
  private val conditions = mutable.Buffer.empty[String]

  /** Translates expressions over the output of `plan`. */
  val translator: ExpressionTranslator = renamed(plan.output.zip(physical.output), translate(physical))

  def whereClause: String = if (conditions.isEmpty) "" else conditions.mkString(" WHERE ", " AND ", "")

  /** The files, with the columns that the translated expressions have used so far. */
  def fileList: FileList = scan.listFiles()

  /** Whether Spark would aggregate by these keys with no shuffle, so that the result keeps the input's partitions. */
  def isPartitionedBy(keys: Seq[Expression]): Boolean =
    keys.nonEmpty && physical.outputPartitioning.satisfies(ClusteredDistribution(toPhysical(keys)))

  /** Whether Spark could trust a table's buckets to keep the rows with equal values of these together, in any order and with repeats. */
  def isBucketedBy(values: Seq[Expression]): Boolean = physical.collectLeaves().head match {
    case files: FileSourceScanExec =>
      files.bucketedScan && physical.outputPartitioning.satisfies(ClusteredDistribution(toPhysical(values), requireAllClusterKeys = false))
    case _ => false
  }

  private def toPhysical(values: Seq[Expression]): Seq[Expression] = {
    val columns = AttributeMap(plan.output.zip(physical.output))
    values.map(_.transformUp { case column: Attribute => columns(column) })
  }

  private def translate(node: SparkPlan): ExpressionTranslator = node match {
    case ProjectExec(columns, child) =>
      val values = columns.map {
        case alias: Alias => alias.toAttribute -> alias.child
        case column => column.toAttribute -> column
      }
      renamed(values, translate(child))
    case FilterExec(condition, child) =>
      Unsupported.when(JobInput.matchesZeroOrNaN(condition), "Spark's own filter may skip -0 or NaN")
      val below = translate(child)
      conditions += below.sql(condition)
      below
    // No allowed expression or function can observe a repartitioning.
    case _: ShuffleExchangeExec | _: CoalesceExec => translate(node.children.head)
    // A reference has the name as the query spells it, and Tidewater would take two spellings for two columns.
    case _ if node.children.isEmpty => renamed(node.output.zip(node.output), new ExpressionTranslator(scan.column))
    case _ => throw Unsupported(s"its input has the operator ${node.nodeName}")
  }

  private def renamed(columns: Seq[(Attribute, Expression)], below: ExpressionTranslator) = {
    val values = AttributeMap(columns)
    val translated = mutable.Map.empty[ExprId, String]
    new ExpressionTranslator(column => translated.getOrElseUpdate(column.exprId, below.sql(values(column))))
  }
}

private object JobInput {

  /** In SQL -0 equals 0 and NaN equals itself, but not in the filters by which Spark skips parts of a Parquet file. */
  def matchesZeroOrNaN(condition: Expression): Boolean = condition match {
    case _: And | _: Or => condition.children.exists(matchesZeroOrNaN)
    case _: EqualTo | _: EqualNullSafe | _: In | _: GreaterThanOrEqual | _: LessThanOrEqual =>
      condition.children.exists(_.isInstanceOf[Attribute]) && condition.children.exists {
        case Literal(value: Number, dataType) =>
          ExpressionTranslator.isFloat(dataType) && (value.doubleValue == 0 || value.doubleValue.isNaN)
        case _ => false
      }
    case _ => false
  }

  def checkShape(plan: LogicalPlan): Unit = {
    Unsupported.when(plan.expressions.exists(SubqueryExpression.hasSubquery), "its input has a subquery")
    plan match {
      case _: Project | _: Filter | _: RepartitionOperation | _: RebalancePartitions => checkShape(plan.children.head)
      case _: LogicalRelation | _: DataSourceV2Relation =>
      case _: PushedAggregate => throw Unsupported("its input is another aggregation")
      case _ => throw Unsupported(s"its input is a ${plan.nodeName}, and not a scan of files")
    }
  }
}
