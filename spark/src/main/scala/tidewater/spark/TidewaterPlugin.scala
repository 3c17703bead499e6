package tidewater.spark

import org.apache.spark.api.plugin.{DriverPlugin, ExecutorPlugin, SparkPlugin}

import tidewater.spark.cluster.{ClusterCoordinator, WorkerSupervisor}

/** The entry point for `spark.plugins`, which starts a worker beside each executor. */
class TidewaterPlugin extends SparkPlugin {
  override def driverPlugin(): DriverPlugin = new ClusterCoordinator

  override def executorPlugin(): ExecutorPlugin = new WorkerSupervisor
}
