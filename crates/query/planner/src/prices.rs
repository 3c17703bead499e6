//! What a job would cost on rented machines, at the prices that the user gives.

use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidewater_memory::{SpillStoreBudget, WorkerBudget};
use tidewater_types::ByteCount;

use crate::cost::{ClusterModel, CostEstimate};

/// The mean request for the rollup's Parquet input, with those for footers, is about this share of a task's largest.
const MEAN_REQUEST_SHARE: f64 = 0.55;
const STORE_READ_BYTES: f64 = (1 << 20) as f64;

/// All are in one currency. A price that is not given is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Prices {
    machine_hour: f64,
    million_reads: f64,
    million_writes: f64,
    gb_between_zones: f64,
    zones: f64,
    /// If this is zero, it follows from the workers' memory.
    input_read_mb: f64,
}

impl FromStr for Prices {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut prices = Self { zones: 1.0, ..Self::default() };
        for setting in text.split(',') {
            let (name, value) = setting.split_once('=').unwrap_or((setting, ""));
            let (field, min) = match name.trim() {
                "machine-hour" => (&mut prices.machine_hour, 0.0),
                "million-reads" => (&mut prices.million_reads, 0.0),
                "million-writes" => (&mut prices.million_writes, 0.0),
                "gb-between-zones" => (&mut prices.gb_between_zones, 0.0),
                "zones" => (&mut prices.zones, 1.0),
                "input-read-mb" => (&mut prices.input_read_mb, 0.001),
                _ => {
                    return Err(format!(
                        "`{name}` is none of machine-hour, million-reads, million-writes, gb-between-zones, zones \
                         and input-read-mb"
                    ));
                }
            };
            let number = value.trim().parse().ok().filter(|it: &f64| it.is_finite() && *it >= min);
            *field =
                number.ok_or_else(|| format!("{name} needs a number of at least {min}, as in {name}=2"))?;
        }
        Ok(prices)
    }
}

impl Prices {
    /// Returns the lines of `EXPLAIN`. A price for reads says that the input comes from an object store, and so over the links.
    pub(crate) fn describe(
        self,
        cluster: ClusterModel,
        estimate: CostEstimate,
        input: ByteCount,
        max_request_bytes: usize,
    ) -> Vec<String> {
        let workers = f64::from(cluster.workers);
        let shuffled = estimate.network_bytes as f64;
        let downloaded = if self.million_reads > 0.0 { input.0 as f64 } else { 0.0 };
        let seconds_with = |more_bytes: f64| {
            let links =
                cluster.io_limits.link_bytes_per_s.map_or(f64::INFINITY, |rate| rate as f64 * workers);
            estimate.seconds.max((downloaded + shuffled + more_bytes) / links)
        };
        let machines = |seconds: f64| workers * seconds / 3600.0 * self.machine_hour;
        let seconds = seconds_with(0.0);
        let request_bytes = match self.input_read_mb {
            0.0 => max_request_bytes as f64 * MEAN_REQUEST_SHARE,
            stated => stated * 1e6,
        };
        let reads = downloaded / request_bytes / 1e6 * self.million_reads;
        let traffic = shuffled / 1e9 * (1.0 - 1.0 / self.zones) * self.gb_between_zones;
        let mut lines = vec![format!(
            "At your prices it costs about {:.2}: {:.2} for {:.0} minutes of machines, {reads:.2} to read the input, and \
             {traffic:.2} for traffic between zones.",
            machines(seconds) + reads + traffic,
            machines(seconds),
            seconds / 60.0,
        )];
        let worker = WorkerBudget::new(cluster.memory, cluster.slots / cluster.workers.max(1));
        if let Ok((store, _)) = SpillStoreBudget::take_from(worker, cluster.memory) {
            let each_byte =
                self.million_writes / store.part_bytes as f64 + self.million_reads / STORE_READ_BYTES;
            lines.push(format!(
                "If all its runs overflow to a spill store, add {:.2} for requests and {:.2} for machines.",
                shuffled * each_byte / 1e6,
                machines(seconds_with(shuffled) - seconds),
            ));
        }
        lines
    }
}

#[test]
fn a_price_needs_a_known_name_and_a_plausible_number() {
    assert_eq!("machine-hour=0.23, zones=3".parse::<Prices>().unwrap().zones, 3.0);
    for bad in
        ["", "hour=1", "machine-hour", "machine-hour=-1", "million-reads=inf", "zones=0", "input-read-mb=0"]
    {
        assert!(bad.parse::<Prices>().is_err(), "{bad}");
    }
}
