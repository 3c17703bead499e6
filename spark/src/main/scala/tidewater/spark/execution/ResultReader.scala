package tidewater.spark.execution

import java.nio.file.Files

import scala.util.Using

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.{TaskContext, TidewaterInternals}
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

/** Makes the plan by which Spark's tasks read a job's result. */
private object ResultReader {

  /** The session's settings for its own input must not apply to these files, and their path is no pattern. */
  private val Options = Map(
    "datetimeRebaseMode" -> "CORRECTED",
    "ignoreMissingFiles" -> "false",
    "ignoreCorruptFiles" -> "false",
    DataSource.GLOB_PATHS_KEY -> "false")

  def plan(session: SparkSession, folder: JobFolder, result: Path, columns: Seq[Attribute]): LogicalPlan = {
    val reader = session.read.schema(DataTypeUtils.fromAttributes(columns)).options(Options)
    def url = folder.urlOf(folder.local.resolve(result.getName))
    val source =
      if (folder.shared.nonEmpty) reader.format("parquet")
      else reader.format(classOf[ParquetOnDriver].getName).option("url", url)
    val files = source.load(result.toString).queryExecution.analyzed
    Project(files.output.zip(columns).map { case (read, column) => Alias(read, column.name)(column.exprId) }, files)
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
