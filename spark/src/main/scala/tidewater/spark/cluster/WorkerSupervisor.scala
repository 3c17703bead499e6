package tidewater.spark.cluster

import java.net.{InetAddress, ServerSocket}
import java.nio.file.{Files, Path, Paths}
import java.nio.file.LinkOption.NOFOLLOW_LINKS
import java.nio.file.attribute.PosixFilePermissions
import java.util.{Map => JavaMap}
import java.util.concurrent.TimeUnit

import scala.concurrent.duration._
import scala.util.{Try, Using}
import scala.util.control.NonFatal

import org.apache.spark.TidewaterInternals
import org.apache.spark.api.plugin.{ExecutorPlugin, PluginContext}
import org.slf4j.LoggerFactory

/** The executor's part of the plug-in, which runs one worker and restarts it whenever it ends. */
final class WorkerSupervisor extends ExecutorPlugin {
  import WorkerSupervisor._

  private var supervisor: Option[Thread] = None
  @volatile private var isStopping = false

  override def init(context: PluginContext, settings: JavaMap[String, String]): Unit =
    if (settings.get(ClusterCoordinator.ShouldStartWorker) == "true") {
      supervisor = Some(startThread("tidewater-supervisor")(supervise(context)))
    }

  override def shutdown(): Unit = supervisor.foreach { thread =>
    isStopping = true
    thread.interrupt()
    thread.join(StopTimeout.toMillis)
  }

  private def supervise(context: PluginContext): Unit =
    while (!isStopping) {
      try Using.resource(new Worker(context))(keepRunning(_, context))
      catch {
        case _ if isStopping =>
        case NonFatal(error) =>
          log.warn("Tidewater's worker could not be started", error)
          try Thread.sleep(MaxBackoff.toMillis)
          catch { case _: InterruptedException => }
      }
    }

  /** Returns when the worker must start afresh, because its generation is over or another program has its port. */
  private def keepRunning(worker: Worker, context: PluginContext): Unit = {
    // A driver that is too busy to answer is no reason to stop a worker.
    def isCurrent = Try(Protocol.currentGeneration(context)).toOption.forall(_ == worker.assignment.generation)
    var backoff = MinBackoff
    while (!isStopping && worker.isPortFree && isCurrent) {
      val stable = MaxBackoff.fromNow
      val process = worker.start()
      try while (!process.waitFor(PollInterval.toMillis, TimeUnit.MILLISECONDS)) if (isStopping || !isCurrent) return
      finally process.destroyForcibly().onExit().join()
      backoff = if (stable.isOverdue()) MinBackoff else (backoff * 2).min(MaxBackoff)
      log.warn(s"Tidewater's worker ended with code ${process.exitValue}, and starts again in $backoff")
      Thread.sleep(backoff.toMillis)
    }
  }
}

private object WorkerSupervisor {
  private val log = LoggerFactory.getLogger(classOf[WorkerSupervisor])
  private val PollInterval = 1.second
  private val MinBackoff = 50.millis
  private val MaxBackoff = 10.seconds
  private val StopTimeout = 10.seconds
  private val Tmpfs = Paths.get("/dev/shm")
  private val RuntimeFolderName = """tidewater-spark-(\d{1,9})-\d+""".r

  /**
   * Creates a folder for a worker's restart marker, with which a restart needs only a majority of the workers. A killed
   * executor cannot delete its folder, so the name has its process id, and the next worker on the machine deletes it.
   */
  private def createRuntimeFolder(): Path = {
    val created = Files.createTempDirectory(Tmpfs, s"tidewater-spark-${ProcessHandle.current.pid}-")
    def isAbandoned(folder: Path) = folder.getFileName.toString match {
      case RuntimeFolderName(pid) =>
        ProcessHandle.of(pid.toLong).isEmpty && Files.getOwner(folder, NOFOLLOW_LINKS) == Files.getOwner(created)
      case _ => false
    }
    Using(Files.list(Tmpfs))(_.forEach(it => Try(if (isAbandoned(it)) TidewaterInternals.deleteRecursively(it))))
    created
  }

  private def startThread(name: String)(work: => Unit): Thread = {
    val thread = new Thread(() => work, name)
    thread.setDaemon(true)
    thread.start()
    thread
  }

  /** One member of the cluster: an address and a folder, which outlive the restarts of its process. */
  private final class Worker(context: PluginContext) extends AutoCloseable {
    private val conf = context.conf
    private val binary = Binary(conf)
    private val size = WorkerSize(conf)
    private val isInDriver = context.executorID == "driver"
    private val host =
      if (isInDriver) InetAddress.getLoopbackAddress else InetAddress.getByName(TidewaterInternals.localHostName)
    private val port = bind(0)
    private val address = host.getHostAddress match {
      case v6 if v6.contains(':') => s"[$v6]:$port"
      case v4 => s"$v4:$port"
    }
    val assignment: Assignment = Protocol.register(context, address)
    private val folder = TidewaterInternals.createPrivateFolder(conf)
    private val runtimeFolder: Option[Path] = Try(createRuntimeFolder()).toOption
    private val credentials = Files.createDirectory(folder.resolve("credentials"))

    assignment.credentials.foreach { case (name, text) =>
      val ownerOnly = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))
      Files.writeString(Files.createFile(credentials.resolve(name), ownerOnly), text)
    }

    def isPortFree: Boolean = Try(bind(port)).isSuccess

    def start(): Process = {
      val arguments = Seq(
        "node",
        s"--listen=$address",
        s"--data=${folder.resolve("data")}",
        s"--credentials=$credentials",
        s"--memory=${size.memoryMiB}MiB",
        s"--die-with=${ProcessHandle.current.pid}",
        // A result is replicated only until it is exported, and executors are lost more often than machines.
        s"--failure-domain=executor-${context.executorID}",
        // Only the driver has a client's key, and it can already make this executor read any path.
        "--allow-path=/",
        "--allow-path=s3://*") ++
        size.cores.map("--cores=" + _) ++
        runtimeFolder.map("--runtime-dir=" + _) ++
        Option.when(assignment.peers.nonEmpty)(assignment.peers.mkString("--peers=", ",", ""))
      val process = binary.command(arguments).redirectErrorStream(true).start()
      startThread("tidewater-log")(Try(process.inputReader.lines.forEach(line => log.info(line))))
      process
    }

    override def close(): Unit = (folder +: runtimeFolder.toSeq).foreach(TidewaterInternals.deleteRecursively)

    private def bind(port: Int): Int = Using.resource(new ServerSocket(port, 1, host))(_.getLocalPort)
  }
}
