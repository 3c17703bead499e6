package tidewater.spark.plan

import java.time.ZoneOffset
import java.util.Locale

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.types._

import tidewater.spark.{SqlValues, Unsupported}

/**
 * The allow-list of scalar expressions, and their translation into Tidewater's SQL.
 *
 * A translation must give Spark's value in Spark's type, or fail the job. A failure is safe, because Spark then runs
 * the aggregation itself. An expression may be added only together with its case in `tests/random_queries.py`.
 *
 * @param column gives the SQL of an input column
 */
final class ExpressionTranslator(column: Attribute => String) extends PredicateHelper {
  import ExpressionTranslator._

  def sql(expression: Expression): String = {
    SqlValues.typeName(expression.dataType)
    val translate = leaf.orElse(logic).orElse(arithmetic).orElse(strings).orElse(dates)
    val text = translate.applyOrElse(expression, (_: Expression) => throw unsupported(expression))
    Unsupported.when(text.length > MaxSqlLength, "an expression is too long")
    text
  }

  private def leaf: Translation = {
    case attribute: Attribute => column(attribute)
    case Literal(null, dataType) => cast("NULL", dataType)
    case Literal(value, dataType) => cast(SqlValues.quoteString(SqlValues.text(value, dataType)), dataType)
    case e: Cast if isSupported(e) => cast(sql(e.child), e.dataType)
  }

  private def logic: Translation = {
    case e: And => infix("AND", splitConjunctivePredicates(e))
    case e: Or => infix("OR", splitDisjunctivePredicates(e))
    case Not(child) => s"(NOT ${sql(child)})"
    case IsNull(child) => s"(${sql(child)} IS NULL)"
    case IsNotNull(child) => s"(${sql(child)} IS NOT NULL)"
    case e: EqualNullSafe => infix("IS NOT DISTINCT FROM", e.children)
    case e: BinaryComparison => infix(e.symbol, e.children)
    case In(value, list) if list.nonEmpty && list.forall(_.isInstanceOf[Literal]) => in(value, list)
    // Spark's hash set has its own rules for -0.
    case InSet(value, set) if set.nonEmpty && !isFloat(value.dataType) =>
      in(value, set.toSeq.map(Literal(_, value.dataType)))
    case e: Coalesce => call("coalesce", e)
    case If(condition, value, otherwise) => sql(CaseWhen(Seq(condition -> value), otherwise))
    case e @ CaseWhen(branches, otherwise) =>
      val arms = branches.map { case (condition, value) => s"WHEN ${sql(condition)} THEN ${sql(value)}" }
      cast(s"CASE ${(arms ++ otherwise.map("ELSE " + sql(_))).mkString(" ")} END", e.dataType)
  }

  private def arithmetic: Translation = {
    case e: BinaryArithmetic if isSupported(e) => cast(infix(e.symbol, e.children), e.dataType)
    case e: UnaryMinus if isNegatable(e.dataType, e.failOnError) => cast(s"-${sql(e.child)}", e.dataType)
    case e: Abs if isNegatable(e.dataType, e.failOnError) => call("abs", e)
  }

  private def strings: Translation = {
    case e @ Substring(OfString(), IntegerLiteral(start), IntegerLiteral(length)) if start > 0 && length >= 0 =>
      call("substr", e)
    case e @ Length(OfString()) => call("length", e)
    case e @ OctetLength(OfString()) => call("octet_length", e)
    case e @ StartsWith(OfString(), _) => call("starts_with", e)
    case e @ EndsWith(OfString(), _) => call("ends_with", e)
    case Contains(text @ OfString(), part) => s"(strpos(${sql(text)}, ${sql(part)}) > 0)"
    case e @ Like(_, StringLiteral(pattern), '\\') if !pattern.contains('\\') => infix("LIKE", e.children)
    case Concat(Seq(text @ OfString())) => sql(text)
    case e @ Concat(OfString() +: _) => infix("||", e.children)
    case StringTrim(text, None) => s"TRIM(BOTH ' ' FROM ${sql(text)})"
  }

  private def dates: Translation = {
    case Year(date) => extract("year", date)
    case Quarter(date) => extract("quarter", date)
    case Month(date) => extract("month", date)
    case DayOfMonth(date) => extract("day", date)
    case DayOfWeek(date) => cast(s"${extract("isodow", date)} % 7 + 1", IntegerType)
    case Hour(time, zone) => extract("hour", inUtc(time, zone))
    case Minute(time, zone) => extract("minute", inUtc(time, zone))
    case TruncDate(date, TimeUnit(unit)) if DateUnits(unit) =>
      cast(s"date_trunc('$unit', CAST(${sql(date)} AS TIMESTAMP))", DateType)
    case e @ TruncTimestamp(TimeUnit(unit), time, zone) if TimestampUnits(unit) =>
      cast(s"date_trunc('$unit', ${sql(inUtc(time, zone))})", e.dataType)
  }

  private def infix(operator: String, operands: Seq[Expression]) =
    operands.map(sql).mkString("(", s" $operator ", ")")

  private def call(function: String, e: Expression) =
    cast(e.children.map(sql).mkString(s"$function(", ", ", ")"), e.dataType)

  private def in(value: Expression, list: Seq[Expression]) = s"(${sql(value)} IN (${list.map(sql).mkString(", ")}))"

  private def extract(field: String, time: Expression) = cast(s"extract($field FROM ${sql(time)})", IntegerType)
}

object ExpressionTranslator {
  private type Translation = PartialFunction[Expression, String]

  /** Inlining a chain of projections can double the length at each step. */
  private val MaxSqlLength = 128 << 10
  /** Spark rounds a decimal to this many digits when it changes its sign. */
  private val MaxNegatedDigits = 34
  private val DateUnits = Set("year", "quarter", "month", "week")
  private val TimestampUnits = DateUnits ++ Set("day", "hour", "minute", "second")

  def isFloat(dataType: DataType): Boolean = dataType == FloatType || dataType == DoubleType

  def isInteger(dataType: DataType): Boolean = Seq(ByteType, ShortType, IntegerType, LongType).contains(dataType)

  def unsupported(expression: Expression): Unsupported =
    Unsupported(s"the expression ${expression.simpleString(maxFields = 5).take(200)} is not supported")

  private def cast(sql: String, dataType: DataType) = s"CAST($sql AS ${SqlValues.typeName(dataType)})"

  private def isSupported(e: Cast): Boolean = (e.child.dataType, e.dataType) match {
    case (from, to) if from == to => true
    case (from, DoubleType) if isExact(from) || from == FloatType => true
    case (from, StringType) => isInteger(from)
    case (BooleanType, to) => isInteger(to)
    case (from, to) if isExact(from) && to.isInstanceOf[DecimalType] || isInteger(from) && isInteger(to) =>
      Cast.canUpCast(from, to) || failsOnOverflow(e, e.evalMode)
    case (DateType, TimestampNTZType) | (TimestampNTZType, DateType) => true
    case (DateType | TimestampNTZType, TimestampType) | (TimestampType, DateType | TimestampNTZType) =>
      requireUtc(e.timeZoneId)
      true
    case _ => false
  }

  private def isSupported(e: BinaryArithmetic): Boolean = {
    def mayOverflow = e.dataType match {
      case decimal: DecimalType => decimal.precision == DecimalType.MAX_PRECISION
      case other => isInteger(other)
    }
    def hasNonZeroDivisor = e.right match {
      case Literal(divisor: Number, _) => divisor.doubleValue != 0
      case Literal(divisor: Decimal, _) => !divisor.isZero
      case _ => false
    }
    val isNumeric = e.children.forall(child => isExact(child.dataType) || isFloat(child.dataType))
    val hasDefaultPrecision = !e.dataType.isInstanceOf[DecimalType] || e.evalContext.allowDecimalPrecisionLoss
    isNumeric && hasDefaultPrecision && (e match {
      case _: Add | _: Subtract | _: Multiply => !mayOverflow || failsOnOverflow(e, e.evalMode)
      // Tidewater divides a float by zero, where Spark fails or gives NULL.
      case _: Divide if isFloat(e.dataType) => hasNonZeroDivisor
      case _: Divide => hasNonZeroDivisor && !mayOverflow || failsOnOverflow(e, e.evalMode)
      case _: Remainder => isInteger(e.dataType) && (hasNonZeroDivisor || failsOnOverflow(e, e.evalMode))
      case _ => false
    })
  }

  private def isNegatable(dataType: DataType, isAnsi: Boolean): Boolean = dataType match {
    case decimal: DecimalType => decimal.precision <= MaxNegatedDigits
    case _ => isFloat(dataType) || isInteger(dataType) && isAnsi
  }

  private def isExact(dataType: DataType) = isInteger(dataType) || dataType.isInstanceOf[DecimalType]

  /** Tidewater always fails on overflow, as Spark does only in ANSI mode. */
  private def failsOnOverflow(e: Expression, mode: EvalMode.Value): Boolean = {
    Unsupported.when(mode == EvalMode.LEGACY, s"${e.sql.take(200)} could fail, and spark.sql.ansi.enabled is off")
    mode == EvalMode.ANSI
  }

  private def inUtc(time: Expression, zone: Option[String]): Expression = {
    if (time.dataType != TimestampNTZType) requireUtc(zone)
    time
  }

  private def requireUtc(zone: Option[String]): Unit = Unsupported.when(
    !zone.exists(DateTimeUtils.getZoneId(_).normalized == ZoneOffset.UTC),
    s"it depends on the session's time zone, which is ${zone.getOrElse("unknown")} and not UTC")

  private object OfString {
    def unapply(e: Expression): Boolean = e.dataType == StringType
  }

  private object TimeUnit {
    def unapply(e: Expression): Option[String] = StringLiteral.unapply(e).map(_.toLowerCase(Locale.ROOT))
  }
}
