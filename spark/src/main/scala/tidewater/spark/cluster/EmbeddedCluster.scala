package tidewater.spark.cluster

import java.nio.file.Files
import java.util.concurrent.{Executors, TimeUnit}

import scala.annotation.tailrec
import scala.collection.mutable
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.{Failure, Success, Try}

import com.fasterxml.jackson.databind.ObjectMapper
import org.apache.spark.{SparkConf, TidewaterInternals}
import org.slf4j.LoggerFactory

import tidewater.spark.TidewaterException

/**
 * The driver's view of the workers that run beside the executors.
 *
 * The driver founds a temporary cluster with the first worker to register, and the others join it. When an executor is
 * lost, its worker is removed from the cluster, so that losses over a long application do not add up to a majority. If
 * a majority is lost all the same, a new *generation* begins: every worker starts again with an empty folder and a new
 * port. The cluster holds nothing that cannot be computed again.
 */
private final class EmbeddedCluster(conf: SparkConf) {
  import EmbeddedCluster._

  private val binary = Binary(conf)
  private val credentials = TidewaterInternals.createPrivateFolder(conf).resolve("credentials")
  binary.run("credentials", "new", credentials.toString)
  private val workerCredentials =
    Seq("ca.pem", "node.pem").map(name => name -> Files.readString(credentials.resolve(name))).toMap
  private val repairs = backgroundThread("tidewater-repairs")
  /** A new generation must not wait for a repair that is still looking for the old one's leader. */
  private val foundings = backgroundThread("tidewater-foundings")

  // This object's lock guards the rest, and is never held while a command runs.
  private val executors = mutable.Set.empty[String]
  /** The address of each executor's worker in this generation, oldest first. */
  private val workers = mutable.LinkedHashMap.empty[String, String]
  /** The addresses of this generation's lost workers that may still count against its majority. */
  private val unremoved = mutable.Set.empty[String]
  private var generation = 0
  private var losses = 0
  /** The executors and workers that a query has already waited for. */
  private var awaited: Option[Snapshot] = None

  def currentGeneration: Int = synchronized(generation)

  def addExecutor(id: String): Unit = synchronized(executors += id)

  def removeExecutor(id: String): Unit = synchronized {
    executors -= id
    removeWorker(id)
  }

  def register(executorId: String, address: String): Assignment = synchronized {
    removeWorker(executorId)
    val peers = workers.values.take(MaxSeeds).toList
    workers(executorId) = address
    if (peers.isEmpty) scheduleFounding(snapshot)
    Assignment(generation, peers, workerCredentials)
  }

  /** Waits until every executor's worker has joined. After `timeout`, it settles for those that have. */
  def connect(timeout: FiniteDuration, checkCancelled: () => Unit): Connection = {
    val deadline = timeout.fromNow
    @tailrec def await(): Snapshot = {
      checkCancelled()
      val state = snapshot
      if (synchronized(awaited).contains(state) || isComplete(state) || deadline.isOverdue()) state
      else {
        Thread.sleep(PollInterval.toMillis)
        await()
      }
    }
    val state = await()
    if (state.addresses.isEmpty) throw new TidewaterException(s"No executor has started a worker within $timeout.")
    synchronized { awaited = Some(state) }
    new Connection {
      override def arguments: Seq[String] = argumentsFor(state)
      override def isEmbedded: Boolean = true
      override def hasLostWorkers: Boolean = snapshot.losses != state.losses
      override def isReplaced: Boolean = currentGeneration != state.generation
    }
  }

  def stop(): Unit = Seq(repairs, foundings).foreach(_.shutdownNow())

  private def snapshot = synchronized(Snapshot(generation, losses, executors.size, workers.values.toList))

  private def isComplete(state: Snapshot): Boolean =
    state.addresses.size >= state.executors.max(1) && members(state, 1.second).toOption.exists { members =>
      state.addresses.toSet.subsetOf(members.filter(_.isUp).map(_.address).toSet)
    }

  private def removeWorker(executorId: String): Unit = workers.remove(executorId).foreach { address =>
    losses += 1
    unremoved += address
    // Dynamic allocation removes most executors at once, and the next query should not wait for a timeout to show that.
    if (workers.size <= unremoved.size) startGeneration(generation) else scheduleRepair(Duration.Zero)
  }

  private def startGeneration(after: Int): Unit = synchronized {
    if (generation == after) {
      generation += 1
      losses += 1
      workers.clear()
      unremoved.clear()
    }
  }

  /** `first` has only the founder's address. The command is repeated, because that worker may be slow to start. */
  private def scheduleFounding(first: Snapshot, delay: FiniteDuration = Duration.Zero): Unit = {
    val found: Runnable = () =>
      if (currentGeneration == first.generation && Try(run(first, FoundingTimeout, "init", "--temporary")).isFailure)
        scheduleFounding(first, PollInterval)
    Try(foundings.schedule(found, delay.toMillis, TimeUnit.MILLISECONDS))
  }

  private def scheduleRepair(delay: FiniteDuration): Unit =
    Try(repairs.schedule((() => repair()): Runnable, delay.toMillis, TimeUnit.MILLISECONDS))

  private def repair(): Unit = {
    val state = snapshot
    if (state.addresses.isEmpty) return
    members(state, MajorityTimeout) match {
      case Failure(error) =>
        log.warn(s"Tidewater's workers have lost their majority, and found a new cluster. ${error.getMessage}")
        startGeneration(state.generation)
      case Success(members) =>
        val registered = snapshot.addresses.toSet
        val lost = members.filterNot(member => registered(member.address))
        synchronized(if (generation == state.generation) unremoved.filterInPlace(lost.map(_.address).toSet))
        // A worker can be removed only once the leader has declared it dead, so this looks again until none is left.
        lost.filterNot(_.isUp).foreach(member => Try(run(state, MajorityTimeout, "remove", member.id)))
        if (lost.nonEmpty && currentGeneration == state.generation) scheduleRepair(RepairInterval)
    }
  }

  private def members(state: Snapshot, timeout: FiniteDuration): Try[Seq[Member]] = Try {
    new ObjectMapper().readTree(run(state, timeout, "status", "--json")).path("workers").asScala.toSeq.map { worker =>
      Member(worker.path("id").asText, worker.path("address").asText, worker.path("state").asText == "up")
    }
  }

  private def run(state: Snapshot, timeout: FiniteDuration, command: String*): String =
    binary.run(Seq("cluster") ++ command ++ argumentsFor(state) :+ s"--leader-timeout=${timeout.toSeconds}s": _*)

  private def argumentsFor(state: Snapshot) =
    Seq(s"--cluster=${state.addresses.take(MaxSeeds).mkString(",")}", s"--credentials=$credentials")
}

private object EmbeddedCluster {
  private final case class Snapshot(generation: Int, losses: Int, executors: Int, addresses: Seq[String])

  private final case class Member(id: String, address: String, isUp: Boolean)

  private val log = LoggerFactory.getLogger(classOf[EmbeddedCluster])
  /** The number of addresses that a client or a new worker is given. Any one that is alive is enough. */
  private val MaxSeeds = 8
  private val FoundingTimeout = 5.seconds
  private val MajorityTimeout = 15.seconds
  private val PollInterval = 100.millis
  private val RepairInterval = 1.second

  private def backgroundThread(name: String) = Executors.newSingleThreadScheduledExecutor { work =>
    val thread = new Thread(work, name)
    thread.setDaemon(true)
    thread
  }
}
