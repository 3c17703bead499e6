package tidewater.spark.plan

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Expand, Filter, LogicalPlan}
import org.apache.spark.sql.types._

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
  /** Tidewater computes a repeated set once, and Spark copies its rows. This is the number of each set's copy. */
  private val copyNumbers: Seq[Int] = groupingIds.indices.map(set => groupingIds.take(set).count(_ == groupingIds(set)))
  private val copyNumber = AttributeReference("copy", IntegerType, nullable = false)()
  private val hasRepeats = copyNumbers.max > 0

  Unsupported.when(setCount > 1 && columns.size >= java.lang.Long.SIZE, "its grouping sets have too many keys")
  // Tidewater would take `a || b || c` and `(a || b) || c` for one key.
  Unsupported.when(
    setCount > 1 && columns.distinctBy(_.replaceAll("[()]", "")).size < columns.size,
    "two keys of its grouping sets differ only in parentheses")

  /** The value of each key, computed from [[groups]]. */
  val values: Seq[Expression] = keys.map { key =>
    val perSet = key.map(value => if (isConstant(value)) value else select.add(input.sql(value), value.dataType))
    perSet.filterNot(isNull).distinct match {
      case _ if perSet.distinct.size == 1 => perSet.head
      // Tidewater already gives NULL in the sets that lack the key.
      case Seq(column: Attribute) if perSet.count(_ == column) == sets.count(_.contains(sqlOf(key))) => column
      case _ => CaseWhen(perSet.indices.init.map(set => isSet(set) -> perSet(set)), perSet.last)
    }
  }

  /** Over no rows, Tidewater gives a row for the empty set. Spark does so only if there is no GROUP BY at all. */
  private val hasRows: Option[Expression] =
    Option.when(keys.nonEmpty && sets.exists(_.isEmpty))(GreaterThan(select.add("count(*)", LongType), Literal(0L)))
  private val isWantedCopy: Option[Expression] = Option.when(hasRepeats) {
    sets.indices.filter(copyNumbers(_) > 0).map(isSet).foldLeft[Expression](EqualTo(copyNumber, Literal(0)))(Or)
  }

  /** Makes one row for each of Spark's groups from the job's result. */
  def groups(result: LogicalPlan): LogicalPlan = {
    val copies = (0 to copyNumbers.max).map(number => result.output :+ Literal(number))
    val rows = if (hasRepeats) Expand(copies, result.output :+ copyNumber, result) else result
    (hasRows ++ isWantedCopy).foldLeft(rows)((rows, condition) => Filter(condition, rows))
  }

  def sql: String = sets.distinctBy(_.toSet).map(_.mkString(", ")) match {
    case Seq("") => ""
    case Seq(only) => s" GROUP BY $only"
    case several => several.mkString(" GROUP BY GROUPING SETS ((", "), (", "))")
  }

  private def isSet(set: Int): Expression = {
    def groupingId = select.add(columns.mkString("GROUPING(", ", ", ")"), LongType)
    val hasId = Option.when(groupingIds.exists(_ != groupingIds(set)))(EqualTo(groupingId, Literal(groupingIds(set))))
    (hasId ++ Option.when(hasRepeats)(EqualTo(copyNumber, Literal(copyNumbers(set))))).reduce[Expression](And)
  }

  private def sqlOf(key: Seq[Expression]) = input.sql(key.find(!isConstant(_)).get)

  /** A constant float is grouped by in Tidewater, which makes -0 into 0 as Spark does. A nested one is left to Spark. */
  private def isConstant(value: Expression) = isNull(value) || value.isInstanceOf[Literal] && !hasFloat(value.dataType)

  private def hasFloat(dataType: DataType): Boolean = dataType match {
    case ArrayType(element, _) => hasFloat(element)
    case MapType(key, value, _) => hasFloat(key) || hasFloat(value)
    case StructType(fields) => fields.exists(field => hasFloat(field.dataType))
    case _ => ExpressionTranslator.isFloat(dataType)
  }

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
    expand.foreach(expand => requireSeparateGroups(expand.projections.indices, perSet))
    new GroupByClause(perSet, input, select)
  }

  /**
   * Tidewater aggregates each set by itself, which is right only if rows of two projections never share a group. Spark
   * also uses `Expand` for UNPIVOT and for sliding windows, whose rows often do.
   */
  private def requireSeparateGroups(projections: Seq[Int], keys: Seq[Seq[Expression]]): Unit = {
    val labelKeys = keys.filter(_.forall(isLabel))
    val labels = projections.map(projection => labelKeys.map(_(projection)))
    Unsupported.when(labels.distinct.size < labels.size, "no key tells apart the copies that Spark makes of each row")
  }

  /** Whether this is a constant that falls into one group only with constants that are identical to it. */
  private def isLabel(value: Expression): Boolean = value match {
    case Literal(_, dataType) => ExpressionTranslator.isInteger(dataType) || dataType == StringType
    case _ => false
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
