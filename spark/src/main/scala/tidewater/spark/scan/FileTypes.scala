package tidewater.spark.scan

import java.net.URI

import scala.jdk.CollectionConverters._
import scala.util.Using
import scala.util.control.NonFatal

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.parquet.HadoopReadOptions
import org.apache.parquet.format.converter.ParquetMetadataConverter.SKIP_ROW_GROUPS
import org.apache.parquet.hadoop.ParquetFileReader
import org.apache.parquet.hadoop.metadata.FileMetaData
import org.apache.parquet.hadoop.util.HadoopInputFile
import org.apache.parquet.schema.{MessageType, Type}
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY
import org.apache.spark.SparkContext
import org.apache.spark.sql.execution.datasources.DataSourceUtils
import org.apache.spark.sql.execution.datasources.parquet.ParquetToSparkSchemaConverter
import org.apache.spark.sql.internal.LegacyBehaviorPolicy.CORRECTED
import org.apache.spark.sql.types._
import org.apache.spark.util.SerializableConfiguration

/**
 * The allow-list of types that a Parquet file may have for a column.
 *
 * If a file contradicts its table, Tidewater converts the values, but Spark may reinterpret their bits. It reads the
 * DECIMAL 1.00 as the INT 100, for example. Only a file's footer can tell.
 */
private object FileTypes {

  /** Spark widens an integer to a decimal that has at least this many digits before the point. */
  private val IntDigits = 10
  private val LongDigits = 20

  /**
   * Reads the footers in a Spark job, and describes a file that the engines might read differently, if there is one.
   *
   * @param isMisfiltered whether Spark's own filter could lose rows of a file that has this field
   */
  def findConflict(
      context: SparkContext,
      hadoop: Configuration,
      files: Seq[URI],
      columns: Seq[StructField],
      isMisfiltered: Type => Boolean): Option[String] = {
    val settings = new SerializableConfiguration(hadoop)
    val tasks = context.parallelize(files, files.size.min(context.defaultParallelism))
    tasks.mapPartitions(_.flatMap(conflictIn(_, settings.value, columns, isMisfiltered)).take(1)).collect().headOption
  }

  private def conflictIn(file: URI, hadoop: Configuration, columns: Seq[StructField], isMisfiltered: Type => Boolean): Option[String] =
    try {
      val options = HadoopReadOptions.builder(hadoop).withMetadataFilter(SKIP_ROW_GROUPS).build()
      val reader = ParquetFileReader.open(HadoopInputFile.fromPath(new Path(file), hadoop), options)
      val footer = Using.resource(reader)(_.getFileMetaData)
      val conflict = columns.find { column =>
        val fields = footer.getSchema.getFields.asScala.filter(_.getName.equalsIgnoreCase(column.name))
        fields.size > 1 || !fields.forall(isReadAlike(_, column.dataType, footer))
      }
      val misfiltered = footer.getSchema.getFields.asScala.find(isMisfiltered)
      conflict
        .map(column => s"in $file, the column ${column.name} is not one column of type ${column.dataType.sql}")
        .orElse(misfiltered.map(field => s"in $file, Spark's own filter would change a constant that ${field.getName} is compared with"))
        .orElse(Checksums.findConflict(new Path(file), hadoop, columns.map(_.name)))
    } catch {
      // Spark's own scan decides whether to skip such a file or to fail.
      case NonFatal(error) => Some(s"the metadata of $file could not be read: $error")
    }

  private def isReadAlike(field: Type, wanted: DataType, footer: FileMetaData): Boolean = {
    val stored = new ParquetToSparkSchemaConverter().convert(new MessageType("file", field)).head.dataType
    (stored, wanted) match {
      case _ if stored == wanted => true
      // Spark refuses these, or reads a large value as a negative one.
      case (_, _: DecimalType) if isUnsigned(field) => false
      case (ByteType | ShortType | IntegerType, ByteType | ShortType | IntegerType | LongType | DoubleType) => true
      case (FloatType, DoubleType) | (StringType, BinaryType) => true
      // Spark refuses bytes of a fixed length.
      case (BinaryType, StringType) => field.asPrimitiveType.getPrimitiveTypeName == BINARY
      case (ByteType | ShortType | IntegerType, to: DecimalType) => to.precision - to.scale >= IntDigits
      case (LongType, to: DecimalType) => to.precision - to.scale >= LongDigits
      case (from: DecimalType, to: DecimalType) => to.scale >= from.scale && to.precision - to.scale >= from.precision - from.scale
      // Spark decides by the table's type whether to convert from its legacy calendar, and Tidewater by the file's.
      case (TimestampType, TimestampNTZType) | (TimestampNTZType, TimestampType) | (DateType, TimestampNTZType) =>
        !hasLegacyCalendar(footer)
      case _ => false
    }
  }

  private def isUnsigned(field: Type): Boolean = field.getLogicalTypeAnnotation match {
    case integer: IntLogicalTypeAnnotation => !integer.isSigned
    case _ => false
  }

  private def hasLegacyCalendar(footer: FileMetaData): Boolean = {
    val lookUp = (key: String) => footer.getKeyValueMetaData.get(key)
    DataSourceUtils.datetimeRebaseSpec(lookUp, CORRECTED.toString).mode != CORRECTED ||
    DataSourceUtils.int96RebaseSpec(lookUp, CORRECTED.toString).mode != CORRECTED
  }
}
