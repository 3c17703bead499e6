package tidewater.spark.cluster

import java.nio.file.Files

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.spark.{SparkConf, TidewaterInternals}

import tidewater.spark.{Settings, TidewaterException}

/** The `tidewater` program, with the application's S3 settings in its environment. */
final class Binary private (path: String, s3Variables: Map[String, String]) {

  /** @param isEmbedded whether to ignore `TIDEWATER_*` variables, which are meant for a standing cluster */
  def command(arguments: Seq[String], isEmbedded: Boolean = true): ProcessBuilder = {
    val builder = new ProcessBuilder((path +: arguments).asJava)
    if (isEmbedded) builder.environment.keySet.removeIf(_.startsWith("TIDEWATER_"))
    builder.environment.putAll(s3Variables.asJava)
    builder
  }

  /** Runs a short command, and returns its standard output. */
  def run(arguments: String*): String = {
    val process = command(arguments).start()
    val output = new String(process.getInputStream.readAllBytes(), "UTF-8")
    val errors = new String(process.getErrorStream.readAllBytes(), "UTF-8")
    if (process.waitFor() != 0) throw new TidewaterException(s"Tidewater failed: ${errors.trim}")
    output
  }
}

object Binary {
  private val S3Settings = Map(
    "access.key" -> "AWS_ACCESS_KEY_ID",
    "secret.key" -> "AWS_SECRET_ACCESS_KEY",
    "session.token" -> "AWS_SESSION_TOKEN",
    "endpoint.region" -> "AWS_REGION",
    "endpoint" -> "AWS_ENDPOINT_URL")

  private var extracted: Option[String] = None

  def apply(conf: SparkConf): Binary = {
    val variables = S3Settings.flatMap { case (setting, variable) =>
      conf.getOption(s"spark.hadoop.fs.s3a.$setting").map { value =>
        variable -> (if (setting == "endpoint" && !value.contains("://")) s"https://$value" else value)
      }
    }
    // An inherited value of this variable would take precedence over Spark's endpoint.
    val preferred = variables.get("AWS_ENDPOINT_URL").map("AWS_ENDPOINT_URL_S3" -> _)
    new Binary(Settings(conf).binary.getOrElse(extract(conf)), variables ++ preferred)
  }

  /** Copies the binary out of the jar, once for each JVM. */
  private def extract(conf: SparkConf): String = synchronized {
    extracted.getOrElse {
      val resource = Option(getClass.getResourceAsStream("/tidewater/bin/tidewater"))
        .getOrElse(throw new TidewaterException("The jar has no binary. Set spark.tidewater.binary."))
      val file = TidewaterInternals.createPrivateFolder(conf).resolve("tidewater")
      Using.resource(resource)(Files.copy(_, file))
      file.toFile.setExecutable(true)
      extracted = Some(file.toString)
      file.toString
    }
  }
}
