package tidewater.spark.execution

import scala.collection.concurrent.TrieMap
import scala.collection.mutable

import org.apache.spark.{SparkContext, SparkThrowable, TidewaterInternals}
import org.apache.spark.scheduler.{SparkListener, SparkListenerEvent, SparkListenerJobEnd, SparkListenerJobStart}
import org.apache.spark.sql.execution.SQLExecution.EXECUTION_ID_KEY
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd

/**
 * Knows the running queries of which a Spark job has failed.
 *
 * Spark cancels such a query's other stages, but under a lock that a stage holds while its Tidewater job runs.
 */
private final class FailedQueries extends SparkListener {
  private val queriesOfJobs = mutable.Map.empty[Int, String]
  private val failures = TrieMap.empty[String, Exception]

  /** The failure in the query that this thread works for. */
  def current(context: SparkContext): Option[Exception] =
    Option(context.getLocalProperty(EXECUTION_ID_KEY)).flatMap(failures.get)

  override def onJobStart(job: SparkListenerJobStart): Unit =
    if (!job.stageInfos.exists(_.rddInfos.exists(_.name == CancellationWatch.Name))) {
      val query = Option(job.properties).flatMap(it => Option(it.getProperty(EXECUTION_ID_KEY)))
      query.foreach(queriesOfJobs(job.jobId) = _)
    }

  override def onJobEnd(job: SparkListenerJobEnd): Unit =
    for (query <- queriesOfJobs.remove(job.jobId); error <- TidewaterInternals.failureOf(job)) error match {
      // Adaptive execution cancels a stage that it no longer needs.
      case it: SparkThrowable if it.getCondition == "SPARK_JOB_CANCELLED" =>
      case _ => failures.putIfAbsent(query, error)
    }

  override def onOtherEvent(event: SparkListenerEvent): Unit = event match {
    case end: SparkListenerSQLExecutionEnd =>
      queriesOfJobs.filterInPlace((_, query) => query != end.executionId.toString)
      failures.remove(end.executionId.toString)
    case _ =>
  }
}

private object FailedQueries {
  private val listeners = mutable.WeakHashMap.empty[SparkContext, FailedQueries]

  /** It sees only the jobs that start after the first call. */
  def of(context: SparkContext): FailedQueries = synchronized {
    listeners.getOrElseUpdate(context, {
      val listener = new FailedQueries
      context.addSparkListener(listener)
      listener
    })
  }
}
