package tidewater.spark.scan

import java.nio.file.{Path => LocalPath}

import scala.jdk.CollectionConverters._

import com.fasterxml.jackson.databind.ObjectMapper
import org.apache.hadoop.fs.Path

import tidewater.spark.Unsupported

final case class Column(name: String, typeName: String)

/** @param partitionValues the text of each of the list's partition columns, or null */
final case class DataFile(path: Path, size: Long, partitionValues: Seq[String] = Nil) {
  val location: String = FileList.location(path)
}

/** The explicit list of Parquet files that `docs/guide/input.md` describes. */
final case class FileList(columns: Seq[Column], partitionColumns: Seq[Column], files: Seq[DataFile]) {
  Unsupported.when(files.isEmpty, "there are no files to read")
  Unsupported.when(files.distinctBy(_.location).size < files.size, "it reads a file twice")

  def writeTo(path: LocalPath): Unit = {
    def described(columns: Seq[Column]) = columns.map(it => Map("name" -> it.name, "type" -> it.typeName).asJava).asJava
    val entries = files.iterator.map { file =>
      val values = partitionColumns.map(_.name).zip(file.partitionValues).toMap.asJava
      Map[String, Any]("path" -> file.location, "size" -> file.size, "partition_values" -> values).asJava
    }
    val document =
      Map("columns" -> described(columns), "partition_columns" -> described(partitionColumns), "files" -> entries.asJava)
    new ObjectMapper().writeValue(path.toFile, document.asJava)
  }
}

object FileList {

  /** Spells a Hadoop path as Tidewater does. */
  def location(path: Path): String = {
    val uri = path.toUri
    uri.getScheme match {
      case "file" => uri.getPath
      case "s3" | "s3a" => s"s3://${uri.getAuthority}${uri.getPath}"
      case _ => throw Unsupported(s"$path is neither on a mounted file system nor in S3")
    }
  }
}
