//! The gateway: what `tidewater serve` puts in front of a cluster.
