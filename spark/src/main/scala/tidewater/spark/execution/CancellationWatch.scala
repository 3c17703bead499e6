package tidewater.spark.execution

import java.nio.file.{Files, StandardOpenOption}

import scala.util.{Failure, Using}

import org.apache.spark.{FutureAction, SparkContext, TaskContext, TidewaterInternals}

/**
 * A Spark job of idle tasks, which stands for a Tidewater job while that runs.
 *
 * Spark can only cancel Spark jobs, whether by group, by tag, from its web page or at shutdown. This one belongs to the
 * group of the thread that creates it. Its tasks end when a marker file on the driver has changed or is gone.
 */
private final class CancellationWatch(context: SparkContext, folder: JobFolder, tasks: Int) extends AutoCloseable {
  import CancellationWatch._

  private val marker = Files.write(folder.local.resolve("state"), Array(Running))
  private var job = submit(context, folder.urlOf(marker), tasks)
  private var submittedNs = System.nanoTime()

  /** Throws Spark's own exception if Spark has cancelled the query, or another of its jobs has failed. */
  def check(): Unit = job.value match {
    // The task has failed too often, as it does when its executors keep dying. That is no reason to stop.
    case Some(Failure(error)) if String.valueOf(error.getMessage).startsWith("Job aborted") => resubmit()
    case Some(Failure(error)) => throw error
    // The tasks have ended too soon, since they could not fetch the marker. If that lasts, it must not flood Spark with jobs.
    case Some(_) if System.nanoTime() - submittedNs > MinResubmitNs => resubmit()
    case _ => FailedQueries.of(context).current(context).foreach(throw _)
  }

  private def resubmit(): Unit = {
    job = submit(context, folder.urlOf(marker), tasks)
    submittedNs = System.nanoTime()
  }

  /** The byte is overwritten in place, because a file that shrinks while it is served breaks the connection. */
  override def close(): Unit = Files.write(marker, Array(Ended), StandardOpenOption.WRITE)
}

private object CancellationWatch {
  val Name = "Tidewater job"
  private val Running: Byte = 1
  private val Ended: Byte = 0
  private val MinPollMs = 20L
  private val MaxPollMs = 1000L
  private val MinResubmitNs = 1000L * 1000 * 1000

  private def submit(context: SparkContext, marker: String, tasks: Int): FutureAction[Unit] = {
    val task = (_: Iterator[Int]) => awaitEnd(marker)
    val placeholders = context.parallelize(0 until tasks, tasks).setName(Name)
    context.submitJob(placeholders, task, 0 until tasks, (_, _: Unit) => (), ())
  }

  /** Each pause is a fiftieth of the time so far, so the task holds its core about 2% longer than the job runs. */
  private def awaitEnd(marker: String): Unit = {
    def fetch = Using(TidewaterInternals.fetch(marker))(_.readAllBytes())
    // A second try gets a new connection, if the first was reset.
    def isRunning = fetch.orElse(fetch).toOption.exists(_.contains(Running))
    var waitedMs = 0L
    while (!TaskContext.get().isInterrupted() && isRunning) {
      val pauseMs = (waitedMs / 50).max(MinPollMs).min(MaxPollMs)
      Thread.sleep(pauseMs)
      waitedMs += pauseMs
    }
  }
}
