package tidewater.spark.cluster

import org.apache.spark.api.plugin.PluginContext

/**
 * @param peers       the workers to join, or none if the driver founds the cluster with this one
 * @param credentials the files of a worker's credentials, by name
 */
private final case class Assignment(generation: Int, peers: Seq[String], credentials: Map[String, String])

/**
 * What an executor asks the driver. The messages are strings and tuples, because Spark decodes them with a class
 * loader that does not see this jar.
 */
private object Protocol {
  private val GetGeneration = "generation"

  /** Announces a worker that is about to start with an empty folder. */
  def register(context: PluginContext, address: String): Assignment =
    if (context.executorID == "driver") ClusterCoordinator.inThisProcess.register(context.executorID, address)
    else Assignment.tupled(context.ask(context.executorID -> address).asInstanceOf[(Int, Seq[String], Map[String, String])])

  def currentGeneration(context: PluginContext): Int = context.ask(GetGeneration).asInstanceOf[Int]

  def reply(cluster: EmbeddedCluster, message: Any, isRpcPrivate: Boolean): AnyRef = message match {
    case GetGeneration => Int.box(cluster.currentGeneration)
    case (executorId: String, address: String) if isRpcPrivate => Assignment.unapply(cluster.register(executorId, address)).get
    case _ => throw new IllegalArgumentException(s"unknown message $message")
  }
}
