package tidewater.spark.execution

import org.apache.spark.{Dependency, OneToOneDependency, Partition, SparkContext, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow

/**
 * An RDD whose parent is created when an action first needs it, on that action's thread and so in its job group.
 * If that fails or is cancelled, the next action tries again.
 */
private final class DeferredRDD(context: SparkContext, @transient private val create: () => RDD[InternalRow])
    extends RDD[InternalRow](context, Nil) {

  @transient private lazy val rows = create()

  override protected def getDependencies: Seq[Dependency[_]] = Seq(new OneToOneDependency(rows))

  override protected def getPartitions: Array[Partition] = rows.partitions

  override def compute(partition: Partition, task: TaskContext): Iterator[InternalRow] =
    firstParent[InternalRow].iterator(partition, task)
}
