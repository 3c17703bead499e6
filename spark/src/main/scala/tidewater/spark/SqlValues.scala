package tidewater.spark

import java.time.{LocalDate, ZoneOffset}
import java.time.format.DateTimeFormatter

import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String

/** The allow-list of types, and how Tidewater spells each type and its values. */
object SqlValues {
  private val TimestampFormat = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS")

  def typeName(dataType: DataType): String = dataType match {
    case BooleanType | ByteType | ShortType | IntegerType | LongType => dataType.sql
    case FloatType | DoubleType | BinaryType | DateType => dataType.sql
    case decimal: DecimalType if decimal.scale >= 0 => decimal.sql
    // This matches only the default collation, which compares bytes as Tidewater does.
    case StringType => "VARCHAR"
    case TimestampType => "TIMESTAMPTZ"
    case TimestampNTZType => "TIMESTAMP"
    case _ => throw Unsupported(s"the type ${dataType.simpleString} is not supported")
  }

  /** The text that Tidewater casts back to exactly this value, which is in Catalyst's form and is not null. */
  def text(value: Any, dataType: DataType): String = (value, dataType) match {
    case (days: Int, DateType) => checked(LocalDate.ofEpochDay(days.toLong)).toString
    case (micros: Long, TimestampNTZType) => timestamp(micros)
    case (micros: Long, TimestampType) => timestamp(micros) + ZoneOffset.UTC
    case (decimal: Decimal, _) => decimal.toJavaBigDecimal.toPlainString
    case (string: UTF8String, _) if string.isValid && !string.toString.contains('\u0000') => string.toString
    case (_, BooleanType | ByteType | ShortType | IntegerType | LongType | FloatType | DoubleType) => value.toString
    case _ => throw Unsupported(s"a constant of the type ${dataType.simpleString} cannot be written as text")
  }

  def quoteName(name: String): String = "\"" + name.replace("\"", "\"\"") + "\""

  def quoteString(text: String): String = "'" + text.replace("'", "''") + "'"

  private def timestamp(micros: Long): String = {
    val time = DateTimeUtils.microsToLocalDateTime(micros)
    checked(time.toLocalDate)
    TimestampFormat.format(time)
  }

  private def checked(date: LocalDate): LocalDate = {
    Unsupported.when(date.getYear < 1 || date.getYear > 9999, s"the year of $date is out of range")
    date
  }
}
