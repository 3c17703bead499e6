package tidewater.spark.scan

import scala.jdk.CollectionConverters._
import scala.util.Using
import scala.util.control.NonFatal

import org.apache.iceberg.{SerializableTable, Table}
import org.apache.iceberg.hadoop.HadoopInputFile
import org.apache.iceberg.io.FileIO
import org.apache.parquet.ParquetReadOptions
import org.apache.parquet.format.converter.ParquetMetadataConverter.SKIP_ROW_GROUPS
import org.apache.parquet.hadoop.ParquetFileReader
import org.apache.parquet.io.{DelegatingSeekableInputStream, InputFile, SeekableInputStream}
import org.apache.spark.SparkContext

/** @param partitionIds the ids of the columns whose values Iceberg takes from the file's partition */
private final case class IcebergFile(location: String, size: Long, partitionIds: Set[Int])

/**
 * Checks that a column's name finds the same field of an Iceberg table's file as its id does.
 *
 * The table's metadata cannot prove that, because old schemas expire and the mapping of imported files can be removed.
 */
private object FieldIds {

  /** Reads the footers in a Spark job, and describes a file that the engines might read differently, if there is one. */
  def findConflict(context: SparkContext, table: Table, files: Seq[IcebergFile], ids: Map[String, Int]): Option[String] = {
    // Each task gets a copy, with a client of its own.
    val copy = SerializableTable.copyOf(table)
    val tasks = context.parallelize(files, files.size.min(context.defaultParallelism))
    val conflicts = tasks.mapPartitions { files =>
      Using.resource(copy.io)(io => files.flatMap(conflictIn(_, io, ids)).nextOption()).iterator
    }
    conflicts.collect().headOption
  }

  private def conflictIn(file: IcebergFile, io: FileIO, ids: Map[String, Int]): Option[String] =
    try {
      val options = ParquetReadOptions.builder().withMetadataFilter(SKIP_ROW_GROUPS).build()
      val schema = Using.resource(ParquetFileReader.open(open(file, io), options))(_.getFileMetaData.getSchema)
      val fields = schema.getFields.asScala.toSeq
      def isReadAlike(name: String, id: Int) = {
        val named = fields.filter(_.getName.equalsIgnoreCase(name))
        named == fields.filter(_.getId.intValue == id) && (named.nonEmpty || !file.partitionIds(id))
      }
      val conflict =
        if (fields.exists(_.getId == null)) Some(s"${file.location} has columns without ids")
        else ids.collectFirst { case (name, id) if !isReadAlike(name, id) => s"in ${file.location}, $name is not the field $id" }
      conflict.orElse(io.newInputFile(file.location, file.size) match {
        case input: HadoopInputFile => Checksums.findConflict(input.getPath, input.getConf, ids.keys)
        case _ => None
      })
    } catch {
      // Spark's own scan decides whether to fail.
      case NonFatal(error) => Some(s"the metadata of ${file.location} could not be read: $error")
    }

  private def open(file: IcebergFile, io: FileIO): InputFile = new InputFile {
    override def getLength: Long = file.size

    override def newStream(): SeekableInputStream = {
      val stream = io.newInputFile(file.location, file.size).newStream()
      new DelegatingSeekableInputStream(stream) {
        override def getPos: Long = stream.getPos

        override def seek(position: Long): Unit = stream.seek(position)
      }
    }
  }
}
