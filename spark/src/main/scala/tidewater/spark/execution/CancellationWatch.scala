package tidewater.spark.execution

import scala.util.Failure

import org.apache.hadoop.fs.Path
import org.apache.spark.{FutureAction, SparkContext, TaskContext}
import org.apache.spark.util.SerializableConfiguration

/**
 * A Spark job of one idle task, which stands for a Tidewater job while that runs.
 *
 * Spark can only cancel Spark jobs, whether by group, by tag, from its web page or at shutdown. This one belongs to the
 * group of the thread that creates it. Its task ends when `marker` is deleted.
 */
private final class CancellationWatch(context: SparkContext, marker: Path) extends AutoCloseable {
  private val fileSystem = marker.getFileSystem(context.hadoopConfiguration)
  fileSystem.mkdirs(marker)
  private var job = CancellationWatch.submit(context, marker)

  /** Throws Spark's own exception if Spark has cancelled the query. */
  def check(): Unit = job.value match {
    // The task has failed too often, as it does when its executors keep dying. That is no reason to stop.
    case Some(Failure(error)) if String.valueOf(error.getMessage).startsWith("Job aborted") =>
      job = CancellationWatch.submit(context, marker)
    case Some(Failure(error)) => throw error
    case _ =>
  }

  override def close(): Unit = fileSystem.delete(marker, true)
}

private object CancellationWatch {
  private val MinPollMs = 10L
  private val MaxPollMs = 1000L

  private def submit(context: SparkContext, marker: Path): FutureAction[Unit] = {
    val hadoop = new SerializableConfiguration(context.hadoopConfiguration)
    val task = (_: Iterator[Int]) => awaitDeletion(marker, hadoop)
    context.submitJob(context.parallelize(Seq(0), 1).setName("Tidewater job"), task, Seq(0), (_, _: Unit) => (), ())
  }

  /** Each pause is a fiftieth of the time so far, so the task holds its core at most 2% longer than the job runs. */
  private def awaitDeletion(marker: Path, hadoop: SerializableConfiguration): Unit = {
    var waitedMs = 0L
    while (!TaskContext.get().isInterrupted() && StagingArea.exists(marker, hadoop)) {
      val pauseMs = (waitedMs / 50).max(MinPollMs).min(MaxPollMs)
      Thread.sleep(pauseMs)
      waitedMs += pauseMs
    }
  }
}
