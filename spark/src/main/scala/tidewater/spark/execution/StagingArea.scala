package tidewater.spark.execution

import java.io.IOException
import java.lang.ref.Cleaner
import java.util.UUID

import scala.collection.mutable
import scala.util.Try

import org.apache.hadoop.fs.Path
import org.apache.spark.{SparkContext, TidewaterInternals}
import org.apache.spark.scheduler.{SparkListener, SparkListenerApplicationEnd}
import org.apache.spark.sql.SparkSession
import org.apache.spark.util.SerializableConfiguration

import tidewater.spark.{Settings, TidewaterException, Unsupported}
import tidewater.spark.scan.FileList

/** The folder, shared by the driver and the executors, that holds an application's results until Spark has read them. */
private final class StagingArea private (context: SparkContext, root: Path) {
  private val fileSystem = root.getFileSystem(context.hadoopConfiguration)

  /** Gives `use` a new folder. It is deleted when what `use` returns is garbage, or at once if `use` fails. */
  def withFolder[T <: AnyRef](use: Path => T): T = {
    val folder = new Path(root, UUID.randomUUID.toString)
    val delete: Runnable = () => Try(fileSystem.delete(folder, true))
    try {
      val user = use(folder)
      StagingArea.cleaner.register(user, delete)
      user
    } catch {
      case error: Throwable =>
        delete.run()
        throw error
    }
  }

  private def create(): Unit = {
    FileList.location(root)
    fileSystem.mkdirs(root)
    context.addSparkListener(new SparkListener {
      override def onApplicationEnd(end: SparkListenerApplicationEnd): Unit = fileSystem.delete(root, true)
    })
  }

  private lazy val isShared: Boolean = context.isLocal || {
    val hadoop = new SerializableConfiguration(context.hadoopConfiguration)
    val folder = root
    context.parallelize(1 to context.defaultParallelism).map(_ => StagingArea.exists(folder, hadoop)).fold(true)(_ && _)
  }
}

private object StagingArea {
  private val cleaner = Cleaner.create()
  private val areas = mutable.Map.empty[(String, String), StagingArea]
  private val Advice = "Set spark.tidewater.stagingDir to a shared folder or to a prefix in S3."

  def apply(session: SparkSession): StagingArea = {
    val context = session.sparkContext
    val isOneMachine = context.master.startsWith("local")
    val parent = Settings(session).stagingDir.orElse(Option.unless(isOneMachine)(session.sessionState.conf.warehousePath))
    val area = synchronized(areas.getOrElseUpdate((context.applicationId, parent.mkString), create(context, parent)))
    if (!area.isShared) throw new TidewaterException(s"Some executors cannot see ${parent.mkString}. $Advice")
    area
  }

  def exists(path: Path, hadoop: SerializableConfiguration): Boolean = path.getFileSystem(hadoop.value).exists(path)

  private def create(context: SparkContext, parent: Option[String]): StagingArea =
    try {
      val folder = parent.fold(new Path(TidewaterInternals.createPrivateFolder(context.getConf).toUri))(new Path(_))
      val root = new Path(folder, s"_tidewater-${UUID.randomUUID}")
      val area = new StagingArea(context, root.getFileSystem(context.hadoopConfiguration).makeQualified(root))
      area.create()
      area
    } catch {
      case error @ (_: IOException | _: Unsupported) =>
        throw new TidewaterException(s"Results cannot be staged: ${error.getMessage}. $Advice", error)
    }
}
