package tidewater.spark.cluster

import java.util.{Map => JavaMap}

import scala.collection.concurrent.TrieMap
import scala.util.control.NonFatal

import org.apache.spark.SparkContext
import org.apache.spark.api.plugin.{DriverPlugin, PluginContext}
import org.apache.spark.scheduler.{SparkListener, SparkListenerExecutorAdded, SparkListenerExecutorRemoved}
import org.slf4j.LoggerFactory

import tidewater.spark.Settings

/** The driver's part of the plug-in, which connects an [[EmbeddedCluster]] to Spark's events and messages. */
final class ClusterCoordinator extends DriverPlugin {
  import ClusterCoordinator._

  private var context: SparkContext = _

  override def init(context: SparkContext, plugin: PluginContext): JavaMap[String, String] = {
    this.context = context
    val outcome = start()
    clusters(context) = outcome
    // These settings appear on Spark's web page and in its event log, so the credentials travel as messages.
    JavaMap.of(ShouldStartWorker, outcome.isRight.toString)
  }

  override def receive(message: Any): AnyRef =
    cluster(context).fold(reason => throw new IllegalStateException(reason), Protocol.reply(_, message, isRpcPrivate))

  override def shutdown(): Unit = clusters.remove(context).foreach(_.foreach(_.stop()))

  /** Whether only the application's own executors can send and read its messages, which carry the workers' keys. */
  private lazy val isRpcPrivate: Boolean = {
    def isOn(setting: String) = context.getConf.getBoolean(setting, defaultValue = false)
    isOn("spark.authenticate") && EncryptionSettings.exists(isOn)
  }

  private def start(): Either[String, EmbeddedCluster] = {
    val conf = context.getConf
    if (Settings(conf).cluster.nonEmpty) Left("no workers were started, since spark.tidewater.cluster was set")
    else if (!context.isLocal && !isRpcPrivate) {
      log.warn(s"Spark runs every aggregation, because $RpcIsOpen")
      Left(RpcIsOpen)
    } else {
      try Right(listeningForExecutors(new EmbeddedCluster(conf)))
      catch {
        case NonFatal(error) =>
          log.warn("Tidewater could not be started, so Spark runs every aggregation", error)
          Left(s"the workers could not be started: ${error.getMessage}")
      }
    }
  }

  private def listeningForExecutors(cluster: EmbeddedCluster): EmbeddedCluster = {
    context.addSparkListener(new SparkListener {
      override def onExecutorAdded(event: SparkListenerExecutorAdded): Unit = cluster.addExecutor(event.executorId)

      override def onExecutorRemoved(event: SparkListenerExecutorRemoved): Unit =
        cluster.removeExecutor(event.executorId)
    })
    cluster
  }
}

private object ClusterCoordinator {
  val ShouldStartWorker = "startWorker"

  private val EncryptionSettings =
    Seq("spark.network.crypto.enabled", "spark.ssl.rpc.enabled", "spark.authenticate.enableSaslEncryption")
  private val RpcIsOpen =
    "the workers' keys cannot be sent to the executors safely: set spark.authenticate and spark.network.crypto.enabled"
  private val log = LoggerFactory.getLogger(classOf[ClusterCoordinator])
  private val clusters = TrieMap.empty[SparkContext, Either[String, EmbeddedCluster]]

  /** The cluster of a local master, whose one executor is the driver. A JVM has one context at a time. */
  def inThisProcess: EmbeddedCluster = clusters.values.flatMap(_.toOption).head

  /** The application's cluster, or the reason that it has none. */
  def cluster(context: SparkContext): Either[String, EmbeddedCluster] =
    clusters.getOrElse(context, Left("there is no cluster: set spark.plugins or spark.tidewater.cluster"))
}
