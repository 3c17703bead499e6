package tidewater.spark.cluster

import org.apache.spark.SparkConf

import tidewater.spark.Settings

/** @param cores is `None` if the executor has the whole machine */
private final case class WorkerSize(memoryMiB: Long, cores: Option[Int])

private object WorkerSize {
  private val MinMemoryMiB = 64L
  /** The JVM needs the other half of the overhead for itself. */
  private val ShareOfOverhead = 0.5
  private val Local = """local\[(\d+)(?:\s*,\s*\d+)?]""".r
  private val LocalCluster = """local-cluster\[\s*\d+\s*,\s*(\d+)\s*,\s*\d+\s*]""".r

  def apply(conf: SparkConf): WorkerSize = {
    val master = conf.get("spark.master")
    val process = if (master == "local" || master.startsWith("local[")) "driver" else "executor"
    val share = (overheadMiB(conf, process) * ShareOfOverhead).toLong.max(MinMemoryMiB)
    val configuredCores = conf.getOption("spark.executor.cores").map(_.toInt)
    val cores = master match {
      case "local" => Some(1)
      case Local(threads) => Some(threads.toInt)
      case LocalCluster(cores) => configuredCores.orElse(Some(cores.toInt))
      case _ if master == "yarn" || master.startsWith("k8s:") => configuredCores.orElse(Some(1))
      case _ => configuredCores
    }
    WorkerSize(Settings(conf).workerMemoryMiB.getOrElse(share), cores)
  }

  /** The memory that the cluster manager grants beyond the JVM's heap, with Spark's defaults. */
  private def overheadMiB(conf: SparkConf, process: String): Long = {
    def mebibytes(setting: String, default: String) = conf.getSizeAsMb(s"spark.$process.$setting", default)
    val byFactor = mebibytes("memory", "1g") * conf.getDouble(s"spark.$process.memoryOverheadFactor", 0.1)
    mebibytes("memoryOverhead", byFactor.toLong.max(mebibytes("minMemoryOverhead", "384m")).toString)
  }
}
