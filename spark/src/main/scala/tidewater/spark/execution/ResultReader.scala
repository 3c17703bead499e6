package tidewater.spark.execution

import java.nio.file.{Files, Paths}

import scala.util.Using

import org.apache.hadoop.fs.Path
import org.apache.spark.{TaskContext, TidewaterInternals}
import org.apache.spark.paths.SparkPath
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project}
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.LogicalRDD
import org.apache.spark.sql.execution.datasources.{FileFormat, PartitionedFile}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.types.StructType

/** Makes the plan by which Spark's tasks read a job's result. */
private object ResultReader {

  /** The session's settings for its own input must not apply to these files. */
  private val Options =
    Map("datetimeRebaseMode" -> "CORRECTED", "ignoreMissingFiles" -> "false", "ignoreCorruptFiles" -> "false")

  def plan(session: SparkSession, folder: JobFolder, result: Path, columns: Seq[Attribute]): LogicalPlan =
    if (folder.shared.nonEmpty) fromSharedFolder(session, result, columns)
    else fromDriver(session, folder, result, columns)

  private def fromSharedFolder(session: SparkSession, result: Path, columns: Seq[Attribute]): LogicalPlan = {
    val reader = session.read.schema(DataTypeUtils.fromAttributes(columns)).options(Options)
    val files = reader.parquet(result.toString).queryExecution.analyzed
    Project(files.output.zip(columns).map { case (read, column) => Alias(read, column.name)(column.exprId) }, files)
  }

  /** Each task fetches one file. */
  private def fromDriver(session: SparkSession, folder: JobFolder, result: Path, columns: Seq[Attribute]) = {
    val files = Paths.get(result.toUri).toFile.listFiles.toSeq.filter(_.getName.endsWith(".parquet")).sorted
    val urls = files.map(file => folder.urlOf(file.toPath))
    val schema = DataTypeUtils.fromAttributes(columns)
    val options = Options + (FileFormat.OPTION_RETURNING_BATCH -> "false")
    val hadoop = session.sessionState.newHadoopConf()
    val read =
      new ParquetFileFormat().buildReaderWithPartitionValues(session, schema, StructType(Nil), schema, Nil, options, hadoop)
    LogicalRDD(columns, session.sparkContext.parallelize(urls, urls.size.max(1)).flatMap(fetch(_, read)))(session)
  }

  private def fetch(url: String, read: PartitionedFile => Iterator[InternalRow]): Iterator[InternalRow] = {
    val task = TaskContext.get()
    val copy = TidewaterInternals.scratchFile()
    task.addTaskCompletionListener[Unit](_ => Files.deleteIfExists(copy))
    val size = Using.resource(TidewaterInternals.fetch(url))(Files.copy(_, copy))
    val rows = read(PartitionedFile(InternalRow.empty, SparkPath.fromUri(copy.toUri), 0, size, fileSize = size))
    task.addTaskCompletionListener[Unit](_ => Some(rows).collect { case open: AutoCloseable => open.close() })
    rows
  }
}
