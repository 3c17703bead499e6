package tidewater.spark.execution

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}

import tidewater.spark.plan.{PushDownAggregates, PushedAggregate}

/** Makes physical operators from what [[PushDownAggregates]] decided. */
final class TidewaterStrategy(session: SparkSession) extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case PushedAggregate(output, job) =>
      FailedQueries.of(session.sparkContext)
      Seq(TidewaterAggregateExec(output, job))
    case aggregate: Aggregate =>
      aggregate.getTagValue(PushDownAggregates.DeclineReason).toSeq.flatMap { reason =>
        session.sessionState.planner.Aggregation(aggregate).map(NotPushedDownExec(reason, _))
      }
    case _ => Nil
  }
}
