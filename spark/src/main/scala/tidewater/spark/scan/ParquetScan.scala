package tidewater.spark.scan

import scala.collection.mutable

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, FileSourceMetadataAttribute}
import org.apache.spark.sql.catalyst.util.ResolveDefaultColumns
import org.apache.spark.sql.execution.FileSourceScanExec
import org.apache.spark.sql.execution.datasources.BucketingUtils
import org.apache.spark.sql.execution.datasources.parquet.{ParquetFileFormat, ParquetOptions}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.{DateType, Decimal, DecimalType, StructField, TimestampNTZType, TimestampType}

import tidewater.spark.{SqlValues, Unsupported}

/** A scan of Parquet files, which a folder, a catalog or a Delta table's log has listed. */
private final class ParquetScan(scan: FileSourceScanExec) extends TableScan {
  private val relation = scan.relation
  private val stored = mutable.LinkedHashMap.empty[Column, StructField]
  /** The columns by their index in the partition schema. */
  private val partitioned = mutable.LinkedHashMap.empty[Int, Column]
  private def hadoop = relation.sparkSession.sessionState.newHadoopConfWithOptions(relation.options)
  private def pushedFilters = if (scan.conf.parquetFilterPushDown) scan.dataFilters else Nil

  checkFormat()

  override def column(attribute: Attribute): String = {
    val column = relation.partitionSchema.fieldNames.indexWhere(_.equalsIgnoreCase(attribute.name)) match {
      case -1 =>
        checkStored(attribute)
        val column = TableScan.storedColumn(attribute)
        stored(column) = StructField(attribute.name, attribute.dataType)
        column
      // Under its own name, Tidewater would prefer a column that the files also have. Spark prefers the partition's.
      case index => partitioned.getOrElseUpdate(index, Column(s"__p$index", SqlValues.typeName(attribute.dataType)))
    }
    SqlValues.quoteName(column.name)
  }

  override def listFiles(): FileList = {
    checkSettings()
    Unsupported.when(FilterConstants.hasShiftedTime(pushedFilters), "Spark's own filter has a time that the Julian calendar lacks")
    val listing = relation.location.listFiles(scan.partitionFilters, scan.dataFilters)
    Buckets.requireSameStore(listing.flatMap(_.files).map(_.getPath), relation.sparkSession.sparkContext.getConf, hadoop)
    if (scan.bucketedScan) listing.flatMap(_.files).foreach(file => requireDeclaredBucket(file.getPath.getName))
    val files = listing.flatMap { partition =>
      val values = partitioned.keys.toSeq.map(partitionValue(partition.values, _))
      partition.files.filter(file => isInWantedBucket(file.getPath.getName)).map { file =>
        Unsupported.when(file.metadata.keys.exists(_.startsWith("row_index_filter")), ParquetScan.HasDeletions)
        DataFile(file.getPath, file.getLen, values)
      }
    }
    FileList(stored.keys.toSeq, partitioned.values.toSeq, files)
  }

  override def inputFiles: Array[String] = relation.inputFiles

  override def findConflict(list: FileList): Option[String] = {
    val session = relation.sparkSession
    val files = list.files.map(_.path.toUri)
    val isMisfiltered = FilterConstants.misfit(pushedFilters)
    FileTypes.findConflict(session.sparkContext, hadoop, files, stored.values.toSeq, isMisfiltered)
  }

  /** Whether Spark reads such a file, skips it or fails depends on the rest of its plan. */
  private def requireDeclaredBucket(fileName: String): Unit = Unsupported.when(
    !BucketingUtils.getBucketId(fileName).exists(id => relation.bucketSpec.exists(id < _.numBuckets)),
    s"the file $fileName is in none of the table's buckets")

  /** Spark skips the buckets that a filter rules out, even if their files have rows that pass it. */
  private def isInWantedBucket(fileName: String): Boolean =
    !scan.conf.bucketingEnabled || scan.optionalBucketSet.forall(set => BucketingUtils.getBucketId(fileName).forall(set.get))

  private def partitionValue(values: InternalRow, index: Int): String = {
    val dataType = relation.partitionSchema(index).dataType
    (values.get(index, dataType), dataType) match {
      case (null, _) => null
      // Spark reads the folder `price=2` of a DECIMAL(4, 2) column as 0.02.
      case (value: Decimal, decimal: DecimalType) if value.scale != decimal.scale =>
        throw Unsupported(s"the partition value $value does not have the scale of its column")
      case (value, _) => SqlValues.text(value, dataType)
    }
  }

  private def checkFormat(): Unit = {
    val format = relation.fileFormat
    if (TableScan.isDelta(relation)) {
      val mapping = format.getClass.getMethod("columnMappingMode").invoke(format)
      Unsupported.when(mapping.toString != "NoMapping", "the Delta table has column mapping")
      Unsupported.when(scan.output.exists(_.name == "__delta_internal_is_row_deleted"), ParquetScan.HasDeletions)
    } else {
      Unsupported.when(format.getClass != classOf[ParquetFileFormat], s"its files are $format, and not Parquet")
    }
    // Spark may then answer from the list of partitions, including the empty ones.
    Unsupported.when(
      scan.conf.getConf(SQLConf.OPTIMIZER_METADATA_ONLY) && relation.partitionSchema.nonEmpty && scan.requiredSchema.isEmpty,
      "it reads only partition columns, and spark.sql.optimizer.metadataOnly is on")
    Unsupported.when(scan.dataFilters.exists(_.references.exists(isMetadata)), "it filters by the files' metadata")
  }

  private def checkStored(attribute: Attribute): Unit = {
    val field = relation.dataSchema.find(_.name.equalsIgnoreCase(attribute.name)).filterNot(_ => isMetadata(attribute))
    Unsupported.when(field.isEmpty, s"the column ${attribute.name} is not stored in the files")
    Unsupported.when(
      attribute.name.equalsIgnoreCase(ParquetFileFormat.ROW_INDEX_TEMPORARY_COLUMN_NAME),
      s"Spark may fill the column ${attribute.name} with the rows' positions")
    Unsupported.when(
      field.exists(_.metadata.contains(ResolveDefaultColumns.EXISTS_DEFAULT_COLUMN_METADATA_KEY)),
      s"the column ${attribute.name} has a default value")
  }

  /** Spark's scan reads these settings when it lists its files, and they may have changed since the query was planned. */
  private def checkSettings(): Unit = {
    TableScan.requireCaseInsensitive(scan)
    Unsupported.when(scan.conf.parquetFieldIdReadEnabled && scan.requiredSchema.exists(hasId), "it reads by field id")
    // A TIMESTAMP_NTZ may be a DATE in the files, which Spark rebases.
    if (stored.values.exists(field => Seq(DateType, TimestampType, TimestampNTZType).contains(field.dataType))) {
      val options = new ParquetOptions(relation.options, scan.conf)
      val modes = Seq(options.datetimeRebaseModeInRead, options.int96RebaseModeInRead)
      Unsupported.when(modes.exists(_.toString != "CORRECTED"), "a rebase mode for reading is not CORRECTED")
      Unsupported.when(scan.conf.isParquetINT96TimestampConversion, "INT96 timestamps are converted")
    }
  }

  private def hasId(field: StructField) = field.metadata.contains("parquet.field.id")

  private def isMetadata(attribute: Attribute) = FileSourceMetadataAttribute.isValid(attribute.metadata)
}

private object ParquetScan {
  val HasDeletions = "the Delta table has deletion vectors"
}
