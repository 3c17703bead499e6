package tidewater.spark.execution

import java.nio.file.Files

import scala.util.Using

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.parquet.HadoopReadOptions
import org.apache.parquet.hadoop.ParquetFileReader
import org.apache.parquet.hadoop.util.HadoopInputFile
import org.apache.spark.{SparkException, TaskContext, TidewaterInternals}
import org.apache.spark.paths.SparkPath
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project}
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.datasources.{DataSource, PartitionedFile}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.sources.Filter
import org.apache.spark.sql.types.StructType

import tidewater.spark.TidewaterException

/** Makes the plan by which Spark's tasks read a job's result. */
private object ResultReader {

  /** The session's settings for its own input must not apply to these files, and their path is no pattern. */
  private val Options = Map(
    "datetimeRebaseMode" -> "CORRECTED",
    "ignoreMissingFiles" -> "false",
    "ignoreCorruptFiles" -> "false",
    DataSource.GLOB_PATHS_KEY -> "false")
  private val FooterThreads = 16

  /** @param rows the number of rows that the job has reported */
  def plan(session: SparkSession, folder: JobFolder, result: Path, columns: Seq[Attribute], rows: Long): LogicalPlan = {
    val reader = session.read.schema(DataTypeUtils.fromAttributes(columns)).options(Options)
    def url = folder.urlOf(folder.local.resolve(result.getName))
    val source =
      if (folder.shared.nonEmpty) reader.format("parquet")
      else reader.format(classOf[ParquetOnDriver].getName).option("url", url)
    val frame = source.load(result.toString)
    // A listing may be stale on a shared file system, or be narrowed by the application's path filter.
    val found = countRows(frame.inputFiles.toSeq, session.sessionState.newHadoopConf())
    if (found != rows) throw new TidewaterException(s"Spark finds $found of the result's $rows rows in $result")
    val files = frame.queryExecution.analyzed
    Project(files.output.zip(columns).map { case (read, column) => Alias(read, column.name)(column.exprId) }, files)
  }

  private def countRows(files: Seq[String], hadoop: Configuration): Long = {
    def rowsIn(file: String) = {
      val input = HadoopInputFile.fromPath(SparkPath.fromUrlString(file).toPath, hadoop)
      Using.resource(ParquetFileReader.open(input, HadoopReadOptions.builder(hadoop).build()))(_.getRecordCount)
    }
    try TidewaterInternals.mapInParallel(files, FooterThreads)(rowsIn).sum
    catch {
      case error: SparkException => throw new TidewaterException(s"Spark cannot read the result: ${error.getCause}", error)
    }
  }
}

/** Parquet files in a folder that only the driver has. Tasks fetch them from the option `url`, and then read them. */
final class ParquetOnDriver extends ParquetFileFormat {
  override def isSplitable(session: SparkSession, options: Map[String, String], path: Path): Boolean = false

  override def buildReaderWithPartitionValues(
      session: SparkSession,
      dataSchema: StructType,
      partitionSchema: StructType,
      requiredSchema: StructType,
      filters: Seq[Filter],
      options: Map[String, String],
      hadoop: Configuration): PartitionedFile => Iterator[InternalRow] = {
    val url = options("url")
    val read =
      super.buildReaderWithPartitionValues(session, dataSchema, partitionSchema, requiredSchema, filters, options, hadoop)
    file => {
      val copy = TidewaterInternals.scratchFile()
      TaskContext.get().addTaskCompletionListener[Unit](_ => Files.deleteIfExists(copy))
      Using.resource(TidewaterInternals.fetch(s"$url/${file.toPath.getName}"))(Files.copy(_, copy))
      read(file.copy(filePath = SparkPath.fromUri(copy.toUri)))
    }
  }
}
