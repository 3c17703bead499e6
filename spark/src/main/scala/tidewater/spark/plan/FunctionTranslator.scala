package tidewater.spark.plan

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.types._

import tidewater.spark.plan.ExpressionTranslator.{isFloat, isInteger, unsupported}

/**
 * The allow-list of aggregate functions.
 *
 * Tidewater returns exact sums and counts. They become the state of Spark's own function, whose final step then gives
 * the result. So the result has Spark's type, rounding and overflow rules by construction.
 */
final class FunctionTranslator private (call: AggregateExpression, input: ExpressionTranslator, select: SelectList) {
  private def result: Expression = call.aggregateFunction match {
    case Count(Seq(child)) => count(child)
    case Count(children) if call.isDistinct && children.nonEmpty =>
      select.add(s"count(DISTINCT ${children.map(input.sql).mkString(", ")})${filter()}", LongType)
    case Min(child) => extreme("min", child)
    case Max(child) => extreme("max", child)
    case function: Sum if function.evalContext.evalMode != EvalMode.TRY =>
      val total = sum(function.child)
      val state = convert(total, function.aggBufferAttributes.head.dataType, function.evalContext.evalMode)
      finish(function, Seq(state, IsNull(total)))
    case function: Average if function.evalMode != EvalMode.TRY =>
      val stateType = function.aggBufferAttributes.head.dataType
      val state = convert(sum(function.child), stateType, function.evalMode)
      val rows = count(function.child)
      finish(function, Seq(If(EqualTo(rows, Literal(0L)), Literal.default(stateType), state), rows))
    case _ => throw unsupported(call)
  }

  private def count(child: Expression): Expression = child match {
    case UnscaledValue(decimal) => count(decimal)
    case NonNullLiteral(_, _) if !call.isDistinct => select.add(s"count(*)${filter()}", LongType)
    case _ => add("count", child, LongType)
  }

  private def sum(child: Expression): Expression = (child, child.dataType) match {
    // Spark adds small decimals as integers, and averages them as doubles.
    case (UnscaledValue(decimal), _) =>
      val scale = decimal.dataType.asInstanceOf[DecimalType].scale
      Multiply(sum(decimal), Literal(BigDecimal(BigInt(10).pow(scale))))
    case (_, decimal: DecimalType) => add("sum", child, DecimalType(DecimalType.MAX_PRECISION, decimal.scale))
    case (_, other) if isInteger(other) => add("sum", child, DecimalType(DecimalType.MAX_PRECISION, 0))
    case (_, other) if isFloat(other) => add("sum", child, DoubleType)
    case _ => throw unsupported(call)
  }

  /** Tidewater returns -0 as 0, so the sign is restored for a group that has no positive zero. */
  private def extreme(function: String, child: Expression): Expression = {
    val value = add(function, child, child.dataType)
    if (!isFloat(child.dataType)) return value
    val argument = input.sql(child)
    val positiveZeros = select.add(s"count(*)${filter(s"$argument = 0", s"1e0 / $argument > 0")}", LongType)
    val isNegativeZero = And(EqualTo(value, Literal.default(value.dataType)), EqualTo(positiveZeros, Literal(0L)))
    If(isNegativeZero, Cast(Literal(-0.0), value.dataType), value)
  }

  /** Converts an exact sum into Spark's state: an overflow wraps a BIGINT or fails, and makes a decimal NULL. */
  private def convert(total: Expression, stateType: DataType, mode: EvalMode.Value): Expression = {
    val converted = Cast(total, stateType, None, EvalMode.LEGACY)
    if (stateType != LongType || mode == EvalMode.LEGACY) return converted
    val overflow = Add(Literal(Long.MaxValue), Literal(1L), EvalMode.ANSI)
    If(Not(EqualTo(Cast(converted, total.dataType, None, EvalMode.LEGACY), total)), overflow, converted)
  }

  private def finish(function: DeclarativeAggregate, state: Seq[Expression]): Expression = {
    val values = AttributeMap(function.aggBufferAttributes.zip(state))
    function.evaluateExpression.transformUp { case attribute: Attribute => values(attribute) }
  }

  private def add(function: String, child: Expression, resultType: DataType): Attribute =
    select.add(s"$function(${if (call.isDistinct) "DISTINCT " else ""}${input.sql(child)})${filter()}", resultType)

  private def filter(more: String*): String = (call.filter.map(input.sql).toSeq ++ more) match {
    case Seq() => ""
    case conditions => conditions.mkString(" FILTER (WHERE ", " AND ", ")")
  }
}

object FunctionTranslator {

  /** Adds what the function needs to `select`, and returns the expression that computes its value from that. */
  def translate(call: AggregateExpression, input: ExpressionTranslator, select: SelectList): Expression =
    new FunctionTranslator(call, input, select).result
}
