package tidewater.spark.execution

import java.io.IOException

import scala.jdk.CollectionConverters._
import scala.util.Try

import com.fasterxml.jackson.databind.JsonNode
import org.apache.hadoop.fs.Path
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.{LeafExecNode, QueryExecution, SQLExecution}
import org.apache.spark.sql.execution.metric.{SQLMetric, SQLMetrics}

import tidewater.spark.{Settings, TidewaterException, Unsupported}
import tidewater.spark.plan.{AggregationJob, PushDownAggregates}
import tidewater.spark.scan.{Buckets, FileList}

/** Runs a job when an action first needs its rows. Spark's tasks then read the result in parallel. */
final case class TidewaterAggregateExec(output: Seq[Attribute], @transient job: AggregationJob) extends LeafExecNode {
  import TidewaterAggregateExec._

  override lazy val metrics: Map[String, SQLMetric] = ReportedMetrics.map { metric =>
    val create = if (metric.isSize) SQLMetrics.createSizeMetric(_, _, -1) else SQLMetrics.createMetric _
    metric.key -> create(sparkContext, metric.description)
  }.toMap + (Fallbacks -> SQLMetrics.createMetric(sparkContext, "number of fallbacks to Spark"))

  /** Spark's own scan lists its files at this moment, and a table may have changed since the query was planned. */
  override protected def doExecute(): RDD[InternalRow] = {
    val listing = Try(job.scan.listFiles())
    new DeferredRDD(sparkContext, () => runOrFallBack(listing))
  }

  override def simpleString(maxFields: Int): String = s"$nodeName $job"

  override protected def stringArgs: Iterator[Any] = Iterator(job)

  private def runOrFallBack(listing: Try[FileList]): RDD[InternalRow] =
    try run(listing)
    catch {
      case failure: TidewaterException if Settings(session).mayFallBack =>
        logWarning(s"Falling back to Spark for an aggregation. ${failure.getMessage}")
        post(Seq(Fallbacks -> 1L))
        toRdd(job.original, isAnalyzed = true)
    }

  private def run(listing: Try[FileList]): RDD[InternalRow] =
    try {
      val files = listing.get
      job.scan.findConflict(files).foreach(conflict => throw Unsupported(conflict))
      val stagingDir = Settings(session).stagingDir.map(it => JobFolder.reaching(it)(new Path(it)))
      Buckets.requireSameStore(stagingDir.toSeq, sparkContext.getConf, session.sessionState.newHadoopConf())
      JobFolder.using(sparkContext, stagingDir) { folder =>
        val (result, report) = new JobRunner(session, job.sql, files, folder).run()
        post(ReportedMetrics.map(metric => metric.key -> metric.read(report)))
        val rows = report.at("/output/rows").asLong
        toRdd(job.finish(ResultReader.plan(session, folder, result, job.resultColumns, rows)), isAnalyzed = false)
      }
    } catch {
      case error @ (_: IOException | _: Unsupported) =>
        throw new TidewaterException(s"Tidewater could not be started: ${error.getMessage}", error)
    }

  /**
   * The plan is part of a query that has chosen its tables' versions, so it is neither refreshed nor sought in the cache.
   *
   * To analyze an optimized plan again can change its meaning, as by padding a comparison that was a LIKE.
   */
  private def toRdd(plan: LogicalPlan, isAnalyzed: Boolean): RDD[InternalRow] = {
    val execution = new QueryExecution(session, plan, refreshPhaseEnabled = false) {
      override def analyzed: LogicalPlan = if (isAnalyzed) logical else super.analyzed

      override def withCachedData: LogicalPlan = normalized
    }
    PushDownAggregates.suspended(execution.executedPlan)
    execution.toRdd
  }

  private def post(values: Seq[(String, Long)]): Unit = {
    values.foreach { case (key, value) => metrics(key).set(value) }
    val execution = sparkContext.getLocalProperty(SQLExecution.EXECUTION_ID_KEY)
    SQLMetrics.postDriverMetricUpdates(sparkContext, execution, values.map { case (key, _) => metrics(key) })
  }
}

private object TidewaterAggregateExec {
  final case class ReportedMetric(key: String, description: String, isSize: Boolean, read: JsonNode => Long)

  val Fallbacks = "numFallbacks"

  val ReportedMetrics: Seq[ReportedMetric] = Seq(
    ReportedMetric("numInputRows", "number of input rows", isSize = false, _.at("/input/rows").asLong),
    ReportedMetric("inputSize", "input size", isSize = true, _.at("/input/bytes").asLong),
    ReportedMetric("numOutputRows", "number of output rows", isSize = false, _.at("/output/rows").asLong),
    ReportedMetric("outputSize", "output size", isSize = true, _.at("/output/bytes").asLong),
    ReportedMetric("shuffleSize", "shuffle size", isSize = true, _.at("/shuffle/bytes").asLong),
    ReportedMetric("spillSize", "spill size", isSize = true, spilledBytes),
    ReportedMetric("numRedoneTasks", "number of recomputed tasks", isSize = false, _.at("/redone/tasks").asLong))

  private def spilledBytes(report: JsonNode) = report.path("workers").asScala.map(_.path("spilled_bytes").asLong).sum
}
