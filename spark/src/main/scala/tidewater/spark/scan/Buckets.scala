package tidewater.spark.scan

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.SparkConf

import tidewater.spark.Unsupported

/** Tidewater has one endpoint for all of S3. Spark may have others, at which the same name is another bucket. */
object Buckets {

  /** In the order in which Tidewater prefers them. */
  private val EndpointVariables = Seq("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT")

  /** @param catalogEndpoint the endpoint of a table whose catalog has an S3 client of its own */
  def requireSameStore(
      paths: Seq[Path],
      application: SparkConf,
      hadoop: Configuration,
      catalogEndpoint: Option[String] = None): Unit = {
    val tidewaterEndpoint =
      application.getOption("spark.hadoop.fs.s3a.endpoint").orElse(EndpointVariables.flatMap(sys.env.get).headOption)
    val buckets = paths.map(_.toUri).filter(uri => Set("s3", "s3a")(uri.getScheme)).map(_.getAuthority).distinct
    buckets.foreach { bucket =>
      def setting(name: String) =
        Option(hadoop.getTrimmed(s"fs.s3a.bucket.$bucket.$name", hadoop.getTrimmed(s"fs.s3a.$name"))).filter(_.nonEmpty)
      val isElsewhere = catalogEndpoint.orElse(setting("endpoint")).exists(storeAt(_) != tidewaterEndpoint.flatMap(storeAt))
      Unsupported.when(
        isElsewhere || setting("accesspoint.arn").nonEmpty,
        s"the bucket $bucket has an endpoint other than that of spark.hadoop.fs.s3a.endpoint")
    }
  }

  /** The address of a store other than Amazon's, all of whose endpoints have the same buckets. */
  private def storeAt(endpoint: String): Option[String] = {
    val address = endpoint.trim.replaceFirst("^https?://", "").stripSuffix("/")
    Option.unless(address.isEmpty || address.endsWith(".amazonaws.com"))(address)
  }
}
