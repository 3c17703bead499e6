package tidewater.spark

import scala.util.control.NoStackTrace

/** Thrown during planning to leave an aggregation in Spark. The reason appears in `explain()`. */
final case class Unsupported(reason: String) extends Exception(reason) with NoStackTrace

object Unsupported {
  def when(condition: Boolean, reason: => String): Unit = if (condition) throw Unsupported(reason)
}

/** Tidewater could not run a job. Spark then runs the aggregation, unless `spark.tidewater.fallback` is off. */
final class TidewaterException(message: String, cause: Throwable = null) extends RuntimeException(message, cause)
