package tidewater.spark.cluster

import org.apache.spark.sql.SparkSession

import tidewater.spark.{Settings, TidewaterException, Unsupported}

/** How a client reaches a cluster, and what has happened to the cluster since. */
trait Connection {
  def arguments: Seq[String]

  def isEmbedded: Boolean = false

  def hasLostWorkers: Boolean = false

  /** Whether the workers have founded another cluster, so that a job on this one will never finish. */
  def isReplaced: Boolean = false
}

/** Chooses between a standing cluster and the workers that are embedded in the executors. */
object Cluster {
  def checkConfigured(session: SparkSession): Unit =
    if (Settings(session).cluster.isEmpty) embedded(session).left.foreach(reason => throw Unsupported(reason))

  /** @param checkCancelled is called while waiting for workers, and throws to end the wait */
  def connect(session: SparkSession, checkCancelled: () => Unit): Connection = {
    val settings = Settings(session)
    settings.cluster match {
      case Some(cluster) =>
        new Connection {
          val arguments: Seq[String] = s"--cluster=$cluster" +: settings.credentials.map("--credentials=" + _).toSeq
        }
      case None =>
        val cluster = embedded(session).fold(reason => throw new TidewaterException(reason), identity)
        cluster.connect(settings.timeout, checkCancelled)
    }
  }

  private def embedded(session: SparkSession): Either[String, EmbeddedCluster] =
    ClusterCoordinator.cluster(session.sparkContext)
}
