package tidewater.spark.plan

import scala.collection.mutable

import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeReference}
import org.apache.spark.sql.types.DataType

/** The columns of a job's result. The same SQL is selected only once. */
final class SelectList {
  private val columns = mutable.LinkedHashMap.empty[String, Attribute]

  /** Adds a column, and returns the attribute by which Spark reads it from the result. */
  def add(sql: String, dataType: DataType): Attribute =
    columns.getOrElseUpdate(sql, AttributeReference(s"__c${columns.size}", dataType)())

  def attributes: Seq[Attribute] = columns.values.toSeq

  def sql: String = columns.map { case (sql, attribute) => s"$sql AS ${attribute.name}" }.mkString(", ")
}
