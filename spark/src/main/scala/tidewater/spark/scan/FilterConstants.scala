package tidewater.spark.scan

import org.apache.parquet.schema.LogicalTypeAnnotation.{DecimalLogicalTypeAnnotation, IntLogicalTypeAnnotation, TimestampLogicalTypeAnnotation, TimeUnit}
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32
import org.apache.parquet.schema.Type
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.types.{DataType, DateType, Decimal, TimestampType}

/**
 * To skip parts of a Parquet file, Spark converts a filter's constants to the file's types.
 *
 * It rounds a timestamp down to milliseconds, which loses rows under `<` and `<>`. It wraps a decimal that has too many
 * digits, which loses rows under any comparison, or it fails. Spark 4.1 also wraps the integers of a list, which loses
 * rows under `NOT IN`.
 */
private object FilterConstants {

  /**
   * @param mayRoundDown whether the comparison keeps all of its rows if the value is rounded down
   * @param isExcluded   whether the value is in the list of a `NOT IN`
   */
  private final case class Constant(column: String, dataType: DataType, value: Any, mayRoundDown: Boolean, isExcluded: Boolean) {
    /** The driver converts a time to a class of `java.sql` in its time zone, and an executor converts it back in its own. */
    private val sent: Option[java.util.Date] = (dataType, value) match {
      case (DateType, days: Int) => Some(DateTimeUtils.toJavaDate(days))
      case (TimestampType, micros: Long) => Some(DateTimeUtils.toJavaTimestamp(micros))
      case _ => None
    }

    /** Whether this process gets another time back. In any zone, the calendar of `java.sql` lacks ten days of October 1582. */
    def isShifted: Boolean = sent match {
      case Some(date: java.sql.Date) => DateTimeUtils.fromJavaDate(date) != value
      case Some(time: java.sql.Timestamp) => DateTimeUtils.fromJavaTimestamp(time) != value
      case _ => false
    }
  }

  /** Returns a test, which tasks can run, of whether Spark would change a constant that a file's field is compared with. */
  def misfit(filters: Seq[Expression]): Type => Boolean = {
    val constants = filters.flatMap(constantsIn(_, isNegated = false)).toList
    field => constants.exists(constant => constant.column.equalsIgnoreCase(field.getName) && (constant.isShifted || !fits(constant, field)))
  }

  /** Whether a time changes even if the executors are in the driver's time zone. */
  def hasShiftedTime(filters: Seq[Expression]): Boolean = filters.flatMap(constantsIn(_, isNegated = false)).exists(_.isShifted)

  private def constantsIn(filter: Expression, isNegated: Boolean): Seq[Constant] = {
    val isExcluded = isNegated && !filter.isInstanceOf[BinaryComparison]
    def of(column: Attribute, values: Iterable[Any], isLess: Boolean = false) =
      values.map(Constant(column.name, column.dataType, _, mayRoundDown = !isNegated && !isLess, isExcluded)).toSeq
    filter match {
      case Not(child) => constantsIn(child, isNegated = true)
      case _: And | _: Or => filter.children.flatMap(constantsIn(_, isNegated))
      case BinaryComparison(column: Attribute, Literal(value, _)) => of(column, Seq(value), filter.isInstanceOf[LessThan])
      case BinaryComparison(Literal(value, _), column: Attribute) => of(column, Seq(value), filter.isInstanceOf[GreaterThan])
      case In(column: Attribute, list) => of(column, list.collect { case Literal(value, _) => value })
      case InSet(column: Attribute, values) => of(column, values)
      case _ => Nil
    }
  }

  private def fits(constant: Constant, field: Type): Boolean = (field.getLogicalTypeAnnotation, constant.value) match {
    case (stored: TimestampLogicalTypeAnnotation, micros: Long) =>
      stored.getUnit != TimeUnit.MILLIS || micros % 1000 == 0 || constant.mayRoundDown
    // Spark does not use a constant of another scale.
    case (stored: DecimalLogicalTypeAnnotation, value: Decimal) =>
      value.scale != stored.getScale || value.toJavaBigDecimal.precision <= stored.getPrecision
    case (null | _: IntLogicalTypeAnnotation, value: Long) if constant.isExcluded =>
      value.isValidInt || !field.isPrimitive || field.asPrimitiveType.getPrimitiveTypeName != INT32
    case _ => true
  }
}
