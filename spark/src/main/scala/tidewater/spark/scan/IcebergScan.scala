package tidewater.spark.scan

import java.util.Locale

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.hadoop.conf.Configurable
import org.apache.hadoop.fs.Path
import org.apache.iceberg.{BaseTable, FileFormat, FileScanTask, MetadataColumns, ScanTaskGroup, Table, TableProperties}
import org.apache.iceberg.types.Type.TypeID
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec

import tidewater.spark.{SqlValues, Unsupported}

/**
 * A scan of an Iceberg table. This class is loaded only if Iceberg is on the class path.
 *
 * Iceberg finds a column in a file by its id, and Tidewater by its name. They agree if the table's history has never
 * given the id another name, or the name another id, and if the files spell the name as the table does. What the
 * metadata does not show is left to [[FieldIds]].
 */
private final class IcebergScan(scan: BatchScanExec) extends TableScan {
  private val table = IcebergScan.get(scan.table, "table").asInstanceOf[Table]
  private val schemas = table.schemas.asScala
  private val stored = mutable.LinkedHashMap.empty[Column, Int]

  Unsupported.when(!table.isInstanceOf[BaseTable], "it reads an Iceberg table's metadata")
  Unsupported.when(schemas.keys.map(_.intValue).max >= schemas.size, "the Iceberg table has expired old schemas")
  Unsupported.when(
    table.properties.containsKey(TableProperties.DEFAULT_NAME_MAPPING),
    "the Iceberg table has imported files, with a name mapping")

  override def column(attribute: Attribute): String = {
    val name = attribute.name
    val fields = schemas.values.flatMap(_.columns.asScala)
    val ids = fields.filter(_.name.equalsIgnoreCase(name)).map(_.fieldId).toSet
    val versions = fields.filter(field => ids(field.fieldId))
    // The history may have a dropped column with the name of a metadata column, such as `_pos`.
    Unsupported.when(
      ids.isEmpty || MetadataColumns.isMetadataColumn(name.toLowerCase(Locale.ROOT)),
      s"the column $name is not stored in the files")
    Unsupported.when(ids.size > 1 || versions.exists(_.name != name), s"the column $name was renamed or replaced")
    // Writers store `a b` as `a_x20b` and `2nd` as `_2nd`, which may also be the name of another column.
    Unsupported.when(!IcebergScan.isPlain(name), s"the files may have the column `$name` under another name")
    Unsupported.when(
      IcebergScan.looksEscaped(name) && !fields.forall(field => IcebergScan.isPlain(field.name)),
      s"the files may have another column under the name $name")
    Unsupported.when(versions.exists(_.initialDefault != null), s"the column $name has a default value")
    Unsupported.when(
      versions.exists(field => !IcebergScan.Types(field.`type`.typeId)),
      s"the Iceberg type of $name is not supported")
    stored(TableScan.storedColumn(attribute)) = ids.head
    SqlValues.quoteName(name)
  }

  override def listFiles(): FileList = {
    val tasks = listTasks()
    Unsupported.when(tasks.exists(!_.deletes.isEmpty), "the Iceberg table has delete files or deletion vectors")
    requireSameStore(tasks.map(_.file.location).distinct.map(new Path(_)))
    // Iceberg divides a large file among several tasks, which together cover all of its rows.
    val files = tasks.groupBy(_.file.location).toSeq.sortBy(_._1).map { case (location, parts) =>
      val file = parts.head.file
      Unsupported.when(file.format != FileFormat.PARQUET || file.keyMetadata != null, s"$location is not plain Parquet")
      Unsupported.when(parts.map(_.length).sum > file.fileSizeInBytes, "it reads a file twice")
      val path = new Path(location)
      val qualified = if (path.toUri.getScheme != null) path else IcebergScan.qualify(path, scan)
      DataFile(qualified, file.fileSizeInBytes)
    }
    FileList(stored.keys.toSeq, Nil, files)
  }

  /** Spark lists no files for an Iceberg table. */
  override def inputFiles: Array[String] = Array.empty

  /** Iceberg allows only widenings, which both engines make alike. So a field that has the right id has a right type. */
  override def findConflict(list: FileList): Option[String] = {
    val files = listTasks().distinctBy(_.file.location).map { task =>
      val identities = task.spec.identitySourceIds.asScala.map(_.intValue).toSet
      IcebergFile(task.file.location, task.file.fileSizeInBytes, identities)
    }
    val ids = stored.map { case (column, id) => column.name -> id }.toMap
    FieldIds.findConflict(scan.session.sparkContext, table, files, ids)
  }

  private def listTasks(): Seq[FileScanTask] = {
    val groups = scan.inputPartitions.map(IcebergScan.get(_, "taskGroup").asInstanceOf[ScanTaskGroup[_]])
    groups.flatMap(_.tasks.asScala).map {
      case task: FileScanTask => task
      case _ => throw Unsupported("it reads an Iceberg table's changes")
    }
  }

  private def requireSameStore(paths: Seq[Path]): Unit = {
    val ownSettings = Some(table.io).collect { case io: Configurable if io.getConf != null => io.getConf }
    val hadoop = ownSettings.getOrElse(scan.session.sessionState.newHadoopConf())
    // Not every implementation reveals its properties.
    val endpoint = Try(table.io.properties.get("s3.endpoint")).toOption.flatMap(Option(_))
    Buckets.requireSameStore(paths, scan.session.sparkContext.getConf, hadoop, endpoint)
  }
}

private object IcebergScan {
  private val Types = {
    import TypeID._
    Set(BOOLEAN, INTEGER, LONG, FLOAT, DOUBLE, DECIMAL, DATE, TIMESTAMP, STRING, BINARY)
  }

  private def isPlain(name: String): Boolean = name.matches("[A-Za-z_][A-Za-z0-9_]*")

  private def looksEscaped(name: String): Boolean = name.matches("(?i)_[0-9].*|.*_x[0-9a-f].*")

  /** Iceberg's classes for Spark are not public, and differ between versions of Spark. */
  private def get(target: AnyRef, getter: String): AnyRef = {
    val method = target.getClass.getMethod(getter)
    method.setAccessible(true)
    method.invoke(target)
  }

  private def qualify(path: Path, scan: BatchScanExec): Path =
    path.getFileSystem(scan.session.sparkContext.hadoopConfiguration).makeQualified(path)
}
