package tidewater.spark.execution

import java.io.IOException
import java.nio.file.{Files, Path => LocalPath}
import java.util.concurrent.TimeUnit

import scala.annotation.tailrec
import scala.util.Using

import com.fasterxml.jackson.databind.{JsonNode, ObjectMapper}
import org.apache.hadoop.fs.Path
import org.apache.spark.TidewaterInternals
import org.apache.spark.sql.SparkSession
import org.slf4j.LoggerFactory

import tidewater.spark.{Settings, TidewaterException}
import tidewater.spark.cluster.{Binary, Cluster, Connection}
import tidewater.spark.plan.AggregationJob
import tidewater.spark.scan.FileList

/** Runs `tidewater run` on the driver, and has the result written below `folder`. */
private final class JobRunner(session: SparkSession, job: AggregationJob, folder: Path) {
  import JobRunner._

  private val context = session.sparkContext
  private val settings = Settings(session)

  /** Returns the result's folder and the job's report. */
  def run(): (Path, JsonNode) =
    try {
      Using.resource(new CancellationWatch(context, new Path(folder, "running"))) { watch =>
        val files = Files.createTempDirectory("tidewater-job")
        try {
          Files.writeString(files.resolve("query.sql"), job.sql)
          job.files.writeTo(files.resolve("files.json"))
          attempt(1, files, watch)
        } finally TidewaterInternals.deleteRecursively(files)
      }
    } catch {
      case error: IOException => throw new TidewaterException(s"Tidewater could not be started: $error", error)
    }

  /** A job survives the loss of a worker by itself. It is run again only if the cluster or its result was lost. */
  @tailrec
  private def attempt(number: Int, files: LocalPath, watch: CancellationWatch): (Path, JsonNode) = {
    val connection = Cluster.connect(session, () => watch.check())
    val result = new Path(folder, s"result-$number")
    val succeeded = runClient(connection, files, result, watch)
    watch.check()
    val messages = new String(Files.readAllBytes(files.resolve("messages")), "UTF-8").trim
    if (succeeded) {
      log.info(messages)
      (result, new ObjectMapper().readTree(files.resolve("report.json").toFile))
    } else if (connection.hasLostWorkers && number < MaxAttempts) {
      log.warn(s"Running a Tidewater job again, because executors were lost. $messages")
      attempt(number + 1, files, watch)
    } else {
      throw new TidewaterException(s"Tidewater failed: $messages")
    }
  }

  private def runClient(connection: Connection, files: LocalPath, result: Path, watch: CancellationWatch): Boolean = {
    val arguments = Seq(
      "run",
      "--cancel-on-eof",
      "--time-zone=UTC",
      s"--leader-timeout=${settings.timeout.toSeconds}s",
      s"--file=${files.resolve("query.sql")}",
      s"--table=t=@${files.resolve("files.json")}",
      s"--report=${files.resolve("report.json")}",
      s"--output=${FileList.location(result)}")
    val command = Binary(context.getConf).command(arguments ++ connection.arguments, connection.isEmbedded)
    val client = command.redirectErrorStream(true).redirectOutput(files.resolve("messages").toFile).start()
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
  private val PollMs = 50L
  private val CancelTimeoutMs = 10000L
}
