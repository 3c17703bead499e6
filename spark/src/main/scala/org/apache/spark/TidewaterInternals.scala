package org.apache.spark

import java.io.InputStream
import java.nio.channels.Channels
import java.nio.file.{Files, Path}
import java.util.UUID

import org.apache.spark.scheduler.{JobFailed, SparkListenerJobEnd}
import org.apache.spark.util.{ThreadUtils, Utils}

/** What the plug-in needs from Spark that only Spark's own package can reach. */
object TidewaterInternals {

  /** The host name by which other executors reach this one. */
  def localHostName: String = Utils.localHostName()

  /** Creates a folder on Spark's scratch disk that only this user can read. It is deleted when the JVM exits. */
  def createPrivateFolder(conf: SparkConf): Path =
    Files.createTempDirectory(Utils.createTempDir(Utils.getLocalDir(conf), "tidewater").toPath, "")

  /** A new name for a file on this executor's scratch disk. */
  def scratchFile(): Path = SparkEnv.get.blockManager.diskBlockManager.createTempLocalBlock()._2.toPath

  /** Serves a folder from the driver, as Spark serves the application's jars, and returns its URL. */
  def serve(folder: Path): String =
    SparkEnv.get.rpcEnv.fileServer.addDirectory(s"/tidewater-${UUID.randomUUID}", folder.toFile)

  /** Opens a file below a URL that [[serve]] has returned. */
  def fetch(url: String): InputStream = Channels.newInputStream(SparkEnv.get.rpcEnv.openChannel(url))

  def failureOf(job: SparkListenerJobEnd): Option[Exception] = Some(job.jobResult).collect { case JobFailed(it) => it }

  def mapInParallel[A, B](inputs: Seq[A], threads: Int)(work: A => B): Seq[B] =
    ThreadUtils.parmap(inputs, "tidewater", threads)(work)

  def deleteRecursively(folder: Path): Unit = Utils.deleteRecursively(folder.toFile)
}
