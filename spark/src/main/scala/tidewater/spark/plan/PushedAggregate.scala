package tidewater.spark.plan

import org.apache.spark.sql.catalyst.analysis.MultiInstanceRelation
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeMap}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.execution.FileRelation

import tidewater.spark.scan.{FileList, TableScan}

/**
 * An aggregation as Tidewater runs it.
 *
 * @param sql           the query, over a table `t`
 * @param files         that table's files when the query was planned
 * @param scan          the scan that lists them
 * @param resultColumns the columns of the query's result
 * @param finish        computes the aggregation's output from a plan that has those columns
 * @param original      the same aggregation as Spark runs it
 */
final class AggregationJob(
    val sql: String,
    val files: FileList,
    val scan: TableScan,
    val resultColumns: Seq[Attribute],
    val finish: LogicalPlan => LogicalPlan,
    val original: Aggregate) {

  /** Equality lets Spark reuse an exchange or a subquery that a query has twice. */
  override def equals(other: Any): Boolean = other match {
    case job: AggregationJob => job.sql == sql && job.files == files && job.original.sameResult(original)
    case _ => false
  }

  override def hashCode: Int = sql.hashCode

  override def toString: String = s"$sql, over ${files.files.size} files"
}

/** The logical operator for a job. It is a leaf, so that no later rule changes what was translated. */
final case class PushedAggregate(output: Seq[Attribute], job: AggregationJob)
    extends LeafNode
    with MultiInstanceRelation
    with FileRelation {

  override def inputFiles: Array[String] = job.scan.inputFiles

  override def newInstance(): LogicalPlan = copy(output = output.map(_.newInstance()))

  override def maxRows: Option[Long] = job.original.maxRows

  override def computeStats(): Statistics = job.original.stats.copy(attributeStats = AttributeMap(Nil))
}
