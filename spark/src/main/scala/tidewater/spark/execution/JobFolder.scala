package tidewater.spark.execution

import java.lang.ref.Cleaner
import java.nio.file.{Files, Path => LocalPath}
import java.nio.file.attribute.PosixFilePermissions
import java.util.UUID

import scala.collection.concurrent.TrieMap
import scala.util.Try
import scala.util.control.NonFatal

import org.apache.hadoop.fs.Path
import org.apache.spark.{SparkContext, TidewaterInternals}
import org.apache.spark.scheduler.{SparkListener, SparkListenerApplicationEnd}

import tidewater.spark.TidewaterException

/**
 * Where a job's files are kept until Spark has read its result.
 *
 * @param local  a folder on the driver, whose files tasks can fetch from Spark's file server
 * @param shared a folder under `spark.tidewater.stagingDir`, if that is set
 */
private final class JobFolder private (context: SparkContext, val local: LocalPath, url: String, val shared: Option[Path]) {
  def urlOf(file: LocalPath): String = s"$url/${local.relativize(file)}"

  /** Where the result is written. Every user sees this path in the process list, so only its owner may enter it. */
  def output: Path = shared.fold(new Path(local.toUri))(new Path(_, JobFolder.PrivateFolder))

  /** Moves a staged result to a name that cannot be listed or guessed. Executors of any user learn it from the driver. */
  def publish(result: Path): Path = shared.filter(JobFolder.isMounted).fold(result) { folder =>
    val published = new Path(folder, s"result-${UUID.randomUUID}")
    JobFolder.reaching(folder.getParent.toString)(Files.move(LocalPath.of(result.toUri), LocalPath.of(published.toUri)))
    published
  }

  private def delete(): Unit = {
    Try(TidewaterInternals.deleteRecursively(local))
    shared.foreach(folder => Try(folder.getFileSystem(context.hadoopConfiguration).delete(folder, true)))
  }
}

private object JobFolder {
  private val PrivateFolder = "private"
  private val cleaner = Cleaner.create()
  private val applications = TrieMap.empty[SparkContext, Application]

  /**
   * Gives `use` a new folder. It is deleted when what `use` returns is garbage or the application ends, and at once
   * if `use` fails.
   */
  def using[T <: AnyRef](context: SparkContext, stagingDir: Option[Path])(use: JobFolder => T): T = {
    val application = synchronized(applications.getOrElseUpdate(context, new Application(context)))
    val folder = application.create(stagingDir)
    val delete: Runnable = () => application.delete(folder)
    try {
      val user = use(folder)
      cleaner.register(user, delete)
      user
    } catch {
      case error: Throwable =>
        delete.run()
        throw error
    }
  }

  /** Hadoop reports an invalid path, an unknown host and a missing connector with unchecked exceptions. */
  def reaching[T](stagingDir: String)(access: => T): T =
    try access
    catch {
      case NonFatal(error) => throw new TidewaterException(s"The staging folder $stagingDir cannot be used: $error", error)
    }

  private def createShared(context: SparkContext, folder: Path): Path = {
    val fileSystem = folder.getFileSystem(context.hadoopConfiguration)
    fileSystem.mkdirs(folder)
    val created = fileSystem.makeQualified(folder)
    if (isMounted(created)) {
      val path = LocalPath.of(created.toUri)
      // Some mounts, such as those of object stores, have no modes.
      Try(Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(if (context.isLocal) "rwx------" else "rwx--x--x")))
      Files.createDirectory(path.resolve(PrivateFolder), PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")))
    }
    created
  }

  private def isMounted(folder: Path): Boolean = folder.toUri.getScheme == "file"

  private final class Application(context: SparkContext) extends SparkListener {
    private val root = TidewaterInternals.createPrivateFolder(context.getConf)
    private val url = TidewaterInternals.serve(root)
    private val folders = TrieMap.empty[JobFolder, Unit]
    context.addSparkListener(this)

    def create(stagingDir: Option[Path]): JobFolder = {
      val name = s"tidewater-${UUID.randomUUID}"
      val shared = stagingDir.map { parent =>
        reaching(parent.toString)(createShared(context, new Path(parent, s"_$name")))
      }
      val folder = new JobFolder(context, Files.createDirectory(root.resolve(name)), s"$url/$name", shared)
      folders(folder) = ()
      folder
    }

    def delete(folder: JobFolder): Unit = folders.remove(folder).foreach(_ => folder.delete())

    override def onApplicationEnd(end: SparkListenerApplicationEnd): Unit = {
      folders.keys.foreach(delete)
      applications.remove(context)
    }
  }
}
