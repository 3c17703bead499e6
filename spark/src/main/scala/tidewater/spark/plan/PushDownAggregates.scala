package tidewater.spark.plan

import scala.util.control.NonFatal

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.optimizer.DecimalAggregates
import org.apache.spark.sql.catalyst.planning.PhysicalAggregation
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.catalyst.trees.TreePattern.AGGREGATE
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation, LogicalRelationWithTable}

import tidewater.spark.{Settings, Unsupported}
import tidewater.spark.cluster.Cluster
import tidewater.spark.scan.TableScan

/**
 * Replaces each aggregation that Tidewater can run with a [[PushedAggregate]], and tags the others with the reason.
 *
 * The rule runs before the cost-based optimizer. By then Spark has pruned columns and pushed down filters, but has not
 * yet rewritten several DISTINCT aggregates into two aggregations.
 */
final class PushDownAggregates(session: SparkSession) extends Rule[LogicalPlan] {
  import PushDownAggregates._

  override def apply(plan: LogicalPlan): LogicalPlan = plan match {
    // Spark must see the aggregation to turn this into a join. The rule gets its turn after that.
    case Subquery(_, true) => plan
    case _ if isSuspended.get || plan.isStreaming || !plan.containsPattern(AGGREGATE) => plan
    case _ if !Settings(session).isEnabled => plan
    case _ =>
      val asksForInputFile = plan.exists(_.expressions.exists(_.exists(describesInputFile)))
      val pinned = pinDeltaSnapshots(plan)
      val mayMixSnapshots = countUnpinnedDeltaScans(pinned) > 1
      pinned.transformUpWithPruning(_.containsPattern(AGGREGATE)) { case aggregate: Aggregate =>
        try {
          Unsupported.when(asksForInputFile, "the query asks which file it reads")
          Unsupported.when(plan.isInstanceOf[Subquery] && readsDelta(aggregate), "it reads a Delta table in a subquery")
          Unsupported.when(mayMixSnapshots && readsDelta(aggregate), "Delta has not chosen one snapshot for the query's scans")
          pushDown(aggregate)
        } catch {
          case Unsupported(reason) => decline(aggregate, reason)
          case error if NonFatal(error) || error.isInstanceOf[LinkageError] =>
            logWarning("Tidewater could not translate an aggregation, so Spark runs it", error)
            decline(aggregate, s"it could not be translated: $error")
        }
      }
  }

  /** Above an aggregation, these would describe the file of Tidewater's result that a task is reading. */
  private def describesInputFile(expression: Expression): Boolean = expression match {
    case _: InputFileName | _: InputFileBlockStart | _: InputFileBlockLength => true
    case _ => false
  }

  /** Delta gives all scans of a table one snapshot, in a rule that may come after this one and must see them all. */
  private def pinDeltaSnapshots(plan: LogicalPlan): LogicalPlan =
    session.sessionState.optimizer.preCBORules
      .filter(_.ruleName == "org.apache.spark.sql.delta.stats.PrepareDeltaScan")
      .foldLeft(plan)((plan, rule) => rule(plan))

  /** A subquery is optimized first and by itself, when Delta has not yet chosen the snapshot for the whole query. */
  private def readsDelta(plan: LogicalPlan): Boolean = plan.exists {
    case table: LogicalRelation => TableScan.isDelta(table.relation)
    case _ => false
  }

  /**
   * Delta pins nothing below a write to another format's catalog, or with data skipping off. Spark then lists the files
   * of each scan as the query starts, but a fallback would list them much later.
   */
  private def countUnpinnedDeltaScans(plan: LogicalPlan): Int = {
    val indexes = plan.collectWithSubqueries { case LogicalRelationWithTable(files: HadoopFsRelation, _) => files.location }
    indexes.count(_.getClass.getName == "org.apache.spark.sql.delta.files.TahoeLogFileIndex")
  }

  private def decline(aggregate: Aggregate, reason: String): Aggregate = {
    val tagged = aggregate.copy()
    tagged.copyTagsFrom(aggregate)
    tagged.setTagValue(DeclineReason, reason)
    tagged
  }

  /** Only the keys and the functions are pushed down. Spark computes any expression over them, in a projection. */
  private def pushDown(aggregate: Aggregate): LogicalPlan = {
    Cluster.checkConfigured(session)
    Unsupported.when(
      session.sparkContext.getConf.getBoolean("spark.io.encryption.enabled", defaultValue = false),
      "spark.io.encryption.enabled is on, and the job's temporary files would not be encrypted")
    val Some((namedKeys, calls, results, child)) = PhysicalAggregation.unapply(aggregate): @unchecked
    val keys = namedKeys.map {
      case alias: Alias => alias.child
      case key => key
    }
    val columns = (keys ++ calls).map(value => Alias(value, value.sql.take(MaxNameLength))())
    val leaf = PushedAggregate(columns.map(_.toAttribute), translate(Aggregate(keys, columns, child), calls))
    val replacements = AttributeMap((namedKeys.map(_.toAttribute) ++ calls.map(_.resultAttribute)).zip(leaf.output))
    val projections = results.zip(aggregate.output).map { case (result, output) =>
      val value = result match {
        case alias: Alias => alias.child
        case other => other
      }
      val rewritten = value.transformUp { case column: Attribute => replacements.getOrElse(column, column) }
      Alias(rewritten, output.name)(output.exprId, output.qualifier, Some(output.metadata))
    }
    val project = Project(projections, shuffled(leaf, leaf.output.take(keys.size)))
    Unsupported.when(project.missingInput.nonEmpty, "its result reads a column that is not a key")
    project
  }

  /**
   * Shuffles the result by its keys, as Spark's own aggregation shuffles its input.
   *
   * Adaptive execution finishes every shuffle before a write deletes anything. So a job may overwrite its own input,
   * and one that fails keeps its old output. A cached frame or an RDD is planned without the write that later reads
   * it, which is why every aggregation needs the shuffle.
   */
  private def shuffled(result: LogicalPlan, keys: Seq[Attribute]): LogicalPlan =
    if (keys.isEmpty) Repartition(1, shuffle = true, result) else RepartitionByExpression(keys, result, None)

  private def translate(aggregate: Aggregate, calls: Seq[AggregateExpression]): AggregationJob = {
    val keys = aggregate.groupingExpressions
    val (expand, keyFilters) = findExpand(aggregate.child).unzip
    val input = new JobInput(expand.fold(aggregate.child)(_.child), session)
    Unsupported.when(expand.isEmpty && input.isPartitionedBy(keys), "its result keeps the partitions of its input")
    val distinctValues = calls.filter(_.isDistinct).flatMap(_.aggregateFunction.children)
    Unsupported.when(
      expand.isEmpty && distinctValues.nonEmpty && input.isBucketedBy(keys ++ distinctValues),
      "Spark finds its distinct values by bucket")
    val select = new SelectList
    val sets = GroupByClause(keys, expand, input.translator, select)
    val arguments = expand.fold(input.translator) { expand =>
      new ExpressionTranslator(column => input.translator.sql(GroupByClause.commonValue(column, expand)))
    }
    val functions = calls.map(rewriteDecimals(_).transformUp { case call: AggregateExpression =>
      FunctionTranslator.translate(call, arguments, select)
    })
    val filters = keyFilters.toSeq.flatten.map(overResult(_, keys, sets))
    Unsupported.when(select.attributes.isEmpty, "it has neither keys nor functions")
    val outputs = (sets.values ++ functions).map(Alias(_, "value")())
    new AggregationJob(
      s"SELECT ${select.sql} FROM t${input.whereClause}${sets.sql}",
      input.fileList,
      input.scan,
      select.attributes,
      result => Project(outputs, filters.foldLeft(sets.groups(result))((rows, condition) => Filter(condition, rows))),
      aggregate)
  }

  /** Finds the `Expand` of grouping sets, and the conditions that Spark has moved from HAVING to just above it. */
  private def findExpand(plan: LogicalPlan): Option[(Expand, Seq[Expression])] = plan match {
    case expand: Expand => Some(expand -> Nil)
    case Project(columns, child) if columns.forall(_.isInstanceOf[Attribute]) => findExpand(child)
    case Filter(condition, child) => findExpand(child).map { case (expand, more) => expand -> (more :+ condition) }
    case _ => None
  }

  private def overResult(condition: Expression, keys: Seq[Expression], sets: GroupByClause): Expression = {
    Unsupported.when(!condition.deterministic || SubqueryExpression.hasSubquery(condition), "it filters its sets")
    condition.transformUp { case column: Attribute =>
      val index = keys.indexWhere(_.semanticEquals(column))
      // The result has -0 as 0, which the condition could tell apart.
      Unsupported.when(index < 0 || ExpressionTranslator.isFloat(column.dataType), "it filters its sets")
      sets.values(index)
    }
  }

  /** Spark applies this rule later, and it changes how an average of decimals is rounded. */
  private def rewriteDecimals(call: AggregateExpression): Expression =
    if (conf.optimizerExcludedRules.exists(_.contains(DecimalAggregates.ruleName))) call
    else DecimalAggregates(Aggregate(Nil, Seq(Alias(call, "value")()), OneRowRelation())).expressions.head.children.head
}

object PushDownAggregates {
  val DeclineReason: TreeNodeTag[String] = TreeNodeTag("tidewater.declineReason")

  private val MaxNameLength = 100
  private val isSuspended = ThreadLocal.withInitial[Boolean](() => false)

  /** Plans a query without this rule. */
  def suspended[T](plan: => T): T = {
    val previous = isSuspended.get
    isSuspended.set(true)
    try plan
    finally isSuspended.set(previous)
  }
}
