package tidewater.spark.scan

import scala.annotation.tailrec
import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{ChecksumFileSystem, FSDataInputStream, Path}
import org.apache.parquet.HadoopReadOptions
import org.apache.parquet.format.Util
import org.apache.parquet.hadoop.ParquetFileReader
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData
import org.apache.parquet.hadoop.util.HadoopInputFile

/**
 * Spark detects damage by the `.crc` file that Hadoop writes beside a local file, and Tidewater by the pages' checksums.
 *
 * Those cover neither the footer nor the pages' headers, so these are read through Hadoop, which throws if they are damaged.
 */
private object Checksums {

  /** Hadoop's usual buffer would hold much of a page beside its header. */
  private val BufferSize = 1024

  /** Describes the file if only Spark would notice a damaged page in one of these columns. */
  def findConflict(file: Path, hadoop: Configuration, columns: Iterable[String]): Option[String] =
    file.getFileSystem(hadoop) match {
      case local: ChecksumFileSystem if local.exists(local.getChecksumFile(file)) =>
        val wanted = chunksOf(file, hadoop).filter(chunk => columns.exists(_.equalsIgnoreCase(chunk.getPath.toArray.head)))
        val isProtected = Using.resource(local.open(file, BufferSize)) { stream =>
          wanted.forall(chunk => pagesHaveChecksums(stream, chunk.getStartingPos, chunk.getStartingPos + chunk.getTotalSize))
        }
        Option.unless(isProtected)(s"$file has a .crc file, and no checksums of its pages")
      case _ => None
    }

  private def chunksOf(file: Path, hadoop: Configuration): Seq[ColumnChunkMetaData] = {
    val reader = ParquetFileReader.open(HadoopInputFile.fromPath(file, hadoop), HadoopReadOptions.builder(hadoop).build())
    Using.resource(reader)(_.getRowGroups.asScala.toSeq.filter(_.getRowCount > 0).flatMap(_.getColumns.asScala))
  }

  @tailrec
  private def pagesHaveChecksums(stream: FSDataInputStream, start: Long, end: Long): Boolean =
    start >= end || {
      stream.seek(start)
      // This refuses a negative size.
      val header = Util.readPageHeader(stream)
      header.isSetCrc && pagesHaveChecksums(stream, stream.getPos + header.getCompressed_page_size, end)
    }
}
