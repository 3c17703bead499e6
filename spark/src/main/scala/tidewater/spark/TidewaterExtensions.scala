package tidewater.spark

import org.apache.spark.sql.SparkSessionExtensions

import tidewater.spark.execution.TidewaterStrategy
import tidewater.spark.plan.PushDownAggregates

/**
 * The entry point for `spark.sql.extensions`. `docs/guide/spark.md` is the user's guide.
 *
 * A query passes through the packages in this order:
 *
 *  - `plan` has the optimizer rule, which translates an aggregation into Tidewater's SQL or says why it cannot.
 *  - `scan` asks Spark which files the aggregation reads.
 *  - `execution` has the physical operator, which runs the job and lets Spark's tasks read its result.
 *  - `cluster` runs the `tidewater` binary, as a client on the driver and as a worker beside each executor.
 */
class TidewaterExtensions extends (SparkSessionExtensions => Unit) {
  override def apply(extensions: SparkSessionExtensions): Unit = {
    extensions.injectPreCBORule(new PushDownAggregates(_))
    extensions.injectPlannerStrategy(new TidewaterStrategy(_))
  }
}
