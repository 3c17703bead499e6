package tidewater.spark.execution

import java.nio.file.Files
import java.util.concurrent.TimeUnit

import scala.annotation.tailrec
import scala.util.Using

import com.fasterxml.jackson.databind.{JsonNode, ObjectMapper}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.slf4j.LoggerFactory

import tidewater.spark.{Settings, TidewaterException}
import tidewater.spark.cluster.{Binary, Cluster, Connection}
import tidewater.spark.scan.FileList

/** Runs `tidewater run` on the driver. */
private final class JobRunner(session: SparkSession, sql: String, files: FileList, folder: JobFolder) {
  import JobRunner._

  private val context = session.sparkContext
  private val settings = Settings(session)
  private val query = folder.local.resolve("query.sql")
  private val fileList = folder.local.resolve("files.json")
  private val report = folder.local.resolve("report.json")
  private val messageFile = folder.local.resolve("messages")

  /** Returns the result's folder and the job's report. */
  def run(): (Path, JsonNode) = Using.resource(new CancellationWatch(context, folder, idleTasks)) { watch =>
    Files.writeString(query, sql)
    files.writeTo(fileList)
    attempt(1, watch)
  }

  /**
   * Dynamic allocation sees only Spark's own tasks. So that it starts and keeps executors for their workers, a job has
   * an idle task for each core that its input is worth.
   */
  private def idleTasks: Int = {
    val isDynamic = context.getConf.getBoolean("spark.dynamicAllocation.enabled", defaultValue = false)
    val partitions = files.files.map(_.size).sum / session.sessionState.conf.filesMaxPartitionBytes
    if (!isDynamic || context.isLocal || settings.cluster.nonEmpty) 1
    else (partitions / PartitionsPerCore).max(1).min(MaxIdleTasks).toInt
  }

  /** A job survives the loss of a worker by itself. It is run again only if the cluster or its result was lost. */
  @tailrec
  private def attempt(number: Int, watch: CancellationWatch): (Path, JsonNode) = {
    val connection = Cluster.connect(session, () => watch.check())
    val result = new Path(folder.output, s"result-$number")
    val succeeded = runClient(connection, result, watch)
    watch.check()
    val messages = new String(Files.readAllBytes(messageFile), "UTF-8").trim
    if (succeeded) {
      log.info(messages)
      (folder.publish(result), new ObjectMapper().readTree(report.toFile))
    } else if (connection.hasLostWorkers && number < MaxAttempts) {
      log.warn(s"Running a Tidewater job again, because executors were lost. $messages")
      attempt(number + 1, watch)
    } else {
      throw new TidewaterException(s"Tidewater failed: $messages")
    }
  }

  private def runClient(connection: Connection, result: Path, watch: CancellationWatch): Boolean = {
    val arguments = Seq(
      "run",
      "--cancel-on-eof",
      "--temporary-output",
      "--time-zone=UTC",
      "--dialect=tidewater",
      s"--leader-timeout=${settings.timeout.toSeconds}s",
      s"--file=$query",
      s"--table=t=@$fileList",
      s"--report=$report",
      s"--output=${FileList.location(result)}") ++ settings.priority.map(it => s"--priority=$it")
    val command = Binary(context.getConf).command(arguments ++ connection.arguments, connection.isEmbedded)
    val client = command.redirectErrorStream(true).redirectOutput(messageFile.toFile).start()
    try {
      while (!client.waitFor(PollMs, TimeUnit.MILLISECONDS)) {
        watch.check()
        if (connection.isReplaced) client.destroyForcibly()
      }
      client.exitValue == 0
    } finally {
      // This cancels the job if it still runs. The client must end before its folders are deleted.
      client.getOutputStream.close()
      if (!client.waitFor(CancelTimeoutMs, TimeUnit.MILLISECONDS)) client.destroyForcibly()
    }
  }
}

private object JobRunner {
  private val log = LoggerFactory.getLogger(classOf[JobRunner])
  private val MaxAttempts = 3
  /** A worker reads about this many times as fast as Spark does. */
  private val PartitionsPerCore = 8
  private val MaxIdleTasks = 4096L
  private val PollMs = 50L
  private val CancelTimeoutMs = 10000L
}
