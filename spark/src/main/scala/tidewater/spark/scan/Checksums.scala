package tidewater.spark.scan

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.hadoop.fs.ChecksumFileSystem
import org.apache.parquet.HadoopReadOptions
import org.apache.parquet.format.Util
import org.apache.parquet.hadoop.ParquetFileReader
import org.apache.parquet.hadoop.util.HadoopInputFile

/** Spark detects damage by the `.crc` file that Hadoop writes beside a local file, and Tidewater by the pages' checksums. */
private object Checksums {

  /** Whether only Spark would notice a damaged page. */
  def areOnlyHadoops(file: HadoopInputFile): Boolean = file.getPath.getFileSystem(file.getConfiguration) match {
    case local: ChecksumFileSystem if local.exists(local.getChecksumFile(file.getPath)) => lacksPageChecksums(file)
    case _ => false
  }

  /** A writer gives a checksum to all pages or to none, so the first page tells. */
  private def lacksPageChecksums(file: HadoopInputFile): Boolean = {
    val reader = ParquetFileReader.open(file, HadoopReadOptions.builder(file.getConfiguration).build())
    val firstChunk = Using.resource(reader)(_.getRowGroups.asScala.find(_.getRowCount > 0).map(_.getColumns.get(0)))
    firstChunk.exists { chunk =>
      Using.resource(file.newStream()) { stream =>
        stream.seek(chunk.getStartingPos)
        !Util.readPageHeader(stream).isSetCrc
      }
    }
  }
}
