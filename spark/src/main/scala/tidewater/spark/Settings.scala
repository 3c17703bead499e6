package tidewater.spark

import scala.concurrent.duration._

import org.apache.spark.SparkConf
import org.apache.spark.network.util.JavaUtils
import org.apache.spark.sql.SparkSession

/** The `spark.tidewater.*` settings, which `docs/guide/spark.md` describes. */
final class Settings private (lookUp: String => Option[String]) {
  def isEnabled: Boolean = get("enabled").forall(_.toBoolean)

  def mayFallBack: Boolean = get("fallback").forall(_.toBoolean)

  def cluster: Option[String] = get("cluster")

  def credentials: Option[String] = get("credentials")

  def priority: Option[String] = get("priority")

  def stagingDir: Option[String] = get("stagingDir")

  def binary: Option[String] = get("binary")

  def timeout: FiniteDuration = get("timeout").fold(30.seconds)(JavaUtils.timeStringAsSec(_).seconds)

  def workerMemoryMiB: Option[Long] = get("worker.memory").map(JavaUtils.byteStringAsMb)

  private def get(name: String) = lookUp(s"spark.tidewater.$name").map(_.trim).filter(_.nonEmpty)
}

object Settings {
  def apply(session: SparkSession): Settings = new Settings(session.conf.getOption)

  def apply(conf: SparkConf): Settings = new Settings(conf.getOption)
}
