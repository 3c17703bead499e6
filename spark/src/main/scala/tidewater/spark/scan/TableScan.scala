package tidewater.spark.scan

import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.execution.{FileSourceScanExec, SparkPlan}
import org.apache.spark.sql.execution.datasources.HadoopFsRelation
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec
import org.apache.spark.sql.sources.BaseRelation

import tidewater.spark.{SqlValues, Unsupported}

/** A scan that Spark has planned, and whose files Tidewater would read as Spark does. */
trait TableScan {

  /** Returns the SQL that reads a column, and adds the column to [[listFiles]]. */
  def column(attribute: Attribute): String

  /** Lists the files anew, unless Spark has chosen them while planning. */
  def listFiles(): FileList

  /** What `Dataset.inputFiles` lists for this scan. */
  def inputFiles: Array[String]

  /** Describes a file of the list whose columns Tidewater might read otherwise than Spark. This may run a Spark job. */
  def findConflict(list: FileList): Option[String]
}

object TableScan {
  def apply(scan: SparkPlan): TableScan = {
    requireCaseInsensitive(scan)
    scan match {
      case files: FileSourceScanExec => new ParquetScan(files)
      case batch: BatchScanExec if batch.scan.getClass.getName.startsWith("org.apache.iceberg.") =>
        new IcebergScan(batch)
      case _ => throw Unsupported(s"its input, ${scan.nodeName}, is not a Parquet, Delta or Iceberg table")
    }
  }

  private[scan] def requireCaseInsensitive(scan: SparkPlan): Unit =
    Unsupported.when(scan.conf.caseSensitiveAnalysis, "spark.sql.caseSensitive is on")

  /** Delta's classes are known only by name, since they need not be on the class path. */
  def isDelta(relation: BaseRelation): Boolean = relation match {
    case files: HadoopFsRelation => files.fileFormat.getClass.getName == "org.apache.spark.sql.delta.DeltaParquetFileFormat"
    case _ => false
  }

  /** A column that Tidewater finds in each file by its name. */
  private[scan] def storedColumn(attribute: Attribute): Column = {
    val name = attribute.name
    // A dot would also match a field of a struct, and the two engines fold the case of other alphabets differently.
    val isAmbiguous = name.contains('.') || name.exists(it => it > '\u007f' && it.toUpper != it.toLower)
    Unsupported.when(isAmbiguous || name.startsWith("__"), s"the column name `$name` is not supported")
    Column(name, SqlValues.typeName(attribute.dataType))
  }
}
