package org.apache.spark

import java.nio.file.{Files, Path}

import org.apache.spark.util.Utils

/** What the plug-in needs from Spark that only Spark's own package can reach. */
object TidewaterInternals {

  /** The host name by which other executors reach this one. */
  def localHostName: String = Utils.localHostName()

  /** Creates a folder on Spark's scratch disk that only this user can read. It is deleted when the JVM exits. */
  def createPrivateFolder(conf: SparkConf): Path =
    Files.createTempDirectory(Utils.createTempDir(Utils.getLocalDir(conf), "tidewater").toPath, "")

  def deleteRecursively(folder: Path): Unit = Utils.deleteRecursively(folder.toFile)
}
