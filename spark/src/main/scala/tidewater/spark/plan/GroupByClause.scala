package tidewater.spark.plan

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.Expand
import org.apache.spark.sql.types.LongType

import tidewater.spark.Unsupported

/**
 * The GROUP BY clause of a job.
 *
 * Spark represents grouping sets as an `Expand` below the aggregation, with one projection for each set. In each
 * projection, a key is either an expression or NULL. Other keys, such as `spark_grouping_id`, are constants in every
 * projection. Those are not sent to Tidewater, but are looked up in Spark by Tidewater's `GROUPING(keys)`. A plain
 * GROUP BY is the case of one set.
 *
 * @param keys for each key, its value in each set
 */
final class GroupByClause private (keys: Seq[Seq[Expression]], input: ExpressionTranslator, select: SelectList) {
  private val setCount = keys.headOption.fold(1)(_.size)
  private val sets: Seq[Seq[String]] =
    Seq.tabulate(setCount)(set => keys.map(_(set)).filterNot(isConstant).map(input.sql).distinct)
  private val columns: Seq[String] = sets.flatten.distinct
  private val groupingIds: Seq[Long] =
    sets.map(set => columns.foldLeft(0L)((id, column) => id << 1 | (if (set.contains(column)) 0 else 1)))

  Unsupported.when(setCount > 1 && columns.size >= java.lang.Long.SIZE, "its grouping sets have too many keys")
  Unsupported.when(groupingIds.distinct.size < setCount, "it repeats a grouping set")

  /** The value of each key, computed from the job's result. */
  val values: Seq[Expression] = keys.map { key =>
    val perSet = key.map(value => if (isConstant(value)) value else select.add(input.sql(value), value.dataType))
    perSet.filterNot(isNull).distinct match {
      case _ if perSet.distinct.size == 1 => perSet.head
      // Tidewater already gives NULL in the sets that lack the key.
      case Seq(column: Attribute) if perSet.count(_ == column) == sets.count(_.contains(sqlOf(key))) => column
      case _ => CaseWhen(groupingIds.zip(perSet).init.map { case (id, value) => isSet(id) -> value }, perSet.last)
    }
  }

  /** Over no rows, Tidewater gives a row for the empty set. Spark does so only if there is no GROUP BY at all. */
  val resultFilter: Option[Expression] =
    Option.when(keys.nonEmpty && sets.exists(_.isEmpty))(GreaterThan(select.add("count(*)", LongType), Literal(0L)))

  def sql: String = sets.map(_.mkString(", ")) match {
    case Seq("") => ""
    case Seq(only) => s" GROUP BY $only"
    case several => several.mkString(" GROUP BY GROUPING SETS ((", "), (", "))")
  }

  private def isSet(id: Long) = EqualTo(select.add(columns.mkString("GROUPING(", ", ", ")"), LongType), Literal(id))

  private def sqlOf(key: Seq[Expression]) = input.sql(key.find(!isConstant(_)).get)

  /** A constant float is grouped by in Tidewater, which makes -0 into 0 as Spark does. */
  private def isConstant(value: Expression) =
    isNull(value) || value.isInstanceOf[Literal] && !ExpressionTranslator.isFloat(value.dataType)

  private def isNull(value: Expression) = value match {
    case Literal(null, _) => true
    case _ => false
  }
}

object GroupByClause {
  def apply(keys: Seq[Expression], expand: Option[Expand], input: ExpressionTranslator, select: SelectList) = {
    val perSet = keys.map { key =>
      expand.fold(Seq(key)) { expand =>
        key match {
          case attribute: Attribute => projectionsOf(attribute, expand)
          case _ => throw Unsupported(s"it groups by ${key.sql} over grouping sets")
        }
      }
    }
    new GroupByClause(perSet, input, select)
  }

  /** The value that a column of `expand` has in every set, which is what an aggregate function may read. */
  def commonValue(attribute: Attribute, expand: Expand): Expression = projectionsOf(attribute, expand).distinct match {
    case Seq(value) => value
    case _ => throw Unsupported(s"it aggregates ${attribute.name}, which differs between the grouping sets")
  }

  private def projectionsOf(attribute: Attribute, expand: Expand): Seq[Expression] = {
    val index = expand.output.indexWhere(_.exprId == attribute.exprId)
    expand.projections.map(_(index))
  }
}
