//! Computes the values of each scan from the seed and the position of its row.
//!
//! Rows are in time order. The day has eight *legs*, and each leg visits every shipment once, in an
//! order of its own, so a shipment's scans lie in different files. A shipment keeps its customer and
//! weight, changes depot every second leg and route every fourth. Customers and routes are drawn
//! log-uniformly: a few are very large, and most are seen once or twice.

use std::ops::Range;

use serde::{Deserialize, Serialize};

const SCANS_PER_SHIPMENT: u64 = 8;
pub(crate) const LEGS_PER_DEPOT: u64 = 2;
pub(crate) const LEGS_PER_ROUTE: u64 = 4;
/// Each leg starts this many shipments after the start of the previous leg.
const SHIFT: u64 = 982_451_653;
const MAX_CUSTOMERS: u64 = 50_000_000;
pub(crate) const ROUTES: u32 = 200_000;
/// The hub's number follows those of the ordinary depots.
pub(crate) const ORDINARY_DEPOTS: u32 = 2_000;

pub(crate) const MIDNIGHT_MS: i64 = 1_798_761_600_000; // 2027-01-01
const DAY_MS: f64 = 86_400_000.0;

/// The parameters of a dataset, which models one night's scans.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DatasetSpec {
    pub seed: u64,
    pub rows: u64,
    /// The share of all scans that one depot makes.
    pub hub: f64,
    /// The number of rows in each file. It does not affect the rows' values.
    pub rows_per_file: u64,
}

/// The independent streams of random numbers.
#[derive(Clone, Copy)]
enum RandomStream {
    ShipmentId,
    Delay,
    AtHub,
    Depot,
    Unrouted,
    Route,
    Customer,
    Weight,
    Charge,
}

impl DatasetSpec {
    pub fn new(seed: u64, rows: u64) -> Self {
        Self { seed, rows, hub: 0.3, rows_per_file: 4_000_000 }
    }

    pub fn files(&self) -> u64 {
        self.rows.div_ceil(self.rows_per_file)
    }

    /// The positions of a file's rows.
    pub fn rows_of(&self, file: u64) -> Range<u64> {
        let start = |file: u64| file.saturating_mul(self.rows_per_file).min(self.rows);
        start(file)..start(file + 1)
    }
}

/// The constants from which a dataset's rows are computed.
pub(crate) struct Generator {
    pub rows: u64,
    pub shipments: u64,
    pub customers: u32,
    hub: f64,
    keys: [u64; 9],
    log_customers: f64,
    ms_per_row: f64,
    /// A leg steps through the shipments by this stride. It is coprime to their number, so a leg visits each of
    /// them once.
    stride: u64,
    inverse_stride: u64,
    /// How many strides make up one [`SHIFT`].
    steps_per_shift: u64,
}

impl Generator {
    pub fn of(dataset: &DatasetSpec) -> Self {
        let shipments = (dataset.rows / SCANS_PER_SHIPMENT).max(1);
        let customers = (dataset.rows / 50).clamp(2, MAX_CUSTOMERS) as u32;
        let (stride, inverse_stride) = (2_654_435_761u64..)
            .find_map(|stride| Some((stride % shipments, modular_inverse(stride % shipments, shipments)?)))
            .expect("some number is coprime to any other");
        Self {
            rows: dataset.rows,
            shipments,
            customers,
            hub: dataset.hub,
            keys: std::array::from_fn(|stream| mix(mix(dataset.seed).wrapping_add(stream as u64))),
            // The logarithm is rounded, so that a platform's last bit cannot change a row.
            log_customers: (f64::from(customers).log2() * 1024.0).round() / 1024.0,
            ms_per_row: DAY_MS / dataset.rows as f64,
            stride,
            inverse_stride,
            steps_per_shift: (u128::from(SHIFT) * u128::from(inverse_stride) % u128::from(shipments)) as u64,
        }
    }

    /// The leg and the shipment of each of these rows.
    pub fn visits(&self, rows: Range<u64>) -> impl Iterator<Item = (u64, u64)> {
        let mut leg = rows.start / self.shipments;
        let mut step = rows.start % self.shipments;
        let mut shipment = self.wrap(self.multiply(step, self.stride) + self.first_shipment(leg));
        rows.map(move |_| {
            let visit = (leg, shipment);
            (step, shipment) = (step + 1, self.wrap(shipment + self.stride));
            if step == self.shipments {
                (leg, step, shipment) = (leg + 1, 0, self.first_shipment(leg + 1));
            }
            visit
        })
    }

    /// The leg and the row of each of a shipment's scans: the inverse of [`Generator::visits`].
    pub fn scans_of(&self, shipment: u64) -> impl Iterator<Item = (u64, u64)> {
        let mut step = self.multiply(shipment, self.inverse_stride);
        let lag = self.shipments - self.steps_per_shift;
        (0..).map_while(move |leg| {
            let row = leg * self.shipments + step;
            step = self.wrap(step + lag);
            (row < self.rows).then_some((leg, row))
        })
    }

    fn first_shipment(&self, leg: u64) -> u64 {
        leg * SHIFT % self.shipments
    }

    fn wrap(&self, sum: u64) -> u64 {
        if sum >= self.shipments { sum - self.shipments } else { sum }
    }

    fn multiply(&self, a: u64, b: u64) -> u64 {
        (u128::from(a) * u128::from(b) % u128::from(self.shipments)) as u64
    }

    /// A number from 0 up to 1.
    fn uniform(&self, stream: RandomStream, of: u64) -> f64 {
        uniform(self.keys[stream as usize], of)
    }

    pub fn shipment_id(&self, shipment: u64) -> i64 {
        permute(shipment.wrapping_add(self.keys[RandomStream::ShipmentId as usize]), 63) as i64
    }

    pub fn scanned_at_us(&self, row: u64) -> i64 {
        let ms = row as f64 * self.ms_per_row + 60_000.0 * self.uniform(RandomStream::Delay, row);
        (MIDNIGHT_MS + ms as i64) * 1000
    }

    pub fn depot(&self, shipment: u64, leg: u64) -> u32 {
        let stay = shipment * 8 + leg / LEGS_PER_DEPOT;
        let place = self.uniform(RandomStream::Depot, stay);
        let ordinary = (f64::from(ORDINARY_DEPOTS) * place * place) as u32;
        if self.uniform(RandomStream::AtHub, stay) < self.hub { ORDINARY_DEPOTS } else { ordinary }
    }

    /// A route number from 1 up to [`ROUTES`]. One scan in fifty has none.
    pub fn route(&self, shipment: u64, leg: u64) -> Option<u32> {
        let haul = shipment * 8 + leg / LEGS_PER_ROUTE;
        let route = portable_exp2(LOG_ROUTES * self.uniform(RandomStream::Route, haul)) as u32;
        (self.uniform(RandomStream::Unrouted, haul) >= 0.02).then_some(route.min(ROUTES - 1))
    }

    /// A customer number from 1 up to `customers`.
    pub fn customer(&self, shipment: u64) -> u32 {
        (portable_exp2(self.log_customers * self.uniform(RandomStream::Customer, shipment)) as u32)
            .min(self.customers - 1)
    }

    pub fn weight_g(&self, shipment: u64) -> i32 {
        50 + portable_exp2(LOG_HEAVIEST_G * self.uniform(RandomStream::Weight, shipment)) as i32
    }

    pub fn charge_cents(&self, row: u64) -> i64 {
        (5000.0 * self.uniform(RandomStream::Charge, row)) as i64
    }
}

const LOG_ROUTES: f64 = 17.609_640;
const LOG_HEAVIEST_G: f64 = 14.872_675;
const GOLDEN_RATIO: u64 = 0x9E37_79B9_7F4A_7C15;

pub(crate) fn depot_name(depot: u32) -> String {
    if depot == ORDINARY_DEPOTS { "HUB-MEM".into() } else { format!("DEP-{depot:04}") }
}

pub(crate) fn route_id(route: u32) -> i32 {
    permute(route.into(), 30) as i32
}

pub(crate) fn customer_id(customer: u32) -> i64 {
    permute(customer.into(), 40) as i64
}

/// The number from 0 up to 1 at this position of the stream that has this key.
pub(crate) fn uniform(key: u64, position: u64) -> f64 {
    (mix(key.wrapping_add(position.wrapping_mul(GOLDEN_RATIO))) >> 11) as f64 / (1u64 << 53) as f64
}

/// SplitMix64's finaliser.
pub(crate) fn mix(x: u64) -> u64 {
    let x = (x ^ (x >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ (x >> 31)
}

/// A permutation of the numbers of so many bits. Ids look random, yet no two collide.
pub(crate) fn permute(x: u64, bits: u32) -> u64 {
    let mask = (1 << bits) - 1;
    let round = |x: u64, odd: u64| {
        let x = x.wrapping_mul(odd) & mask;
        x ^ (x >> (bits / 2))
    };
    round(round(round(x, GOLDEN_RATIO), 0xBF58_476D_1CE4_E5B9), 0x94D0_49BB_1331_11EB)
}

/// `exp2` to about one part in 10,000. Unlike the library's, it gives the same bits on every machine.
pub(crate) fn portable_exp2(power: f64) -> f64 {
    let whole = power as u32;
    let part = power - f64::from(whole);
    f64::from(1u32 << whole) * (1.0 + part * (0.695_4 + part * (0.226_4 + part * 0.078_2)))
}

/// The modular inverse of `a`, if it has one, by the extended Euclidean algorithm.
fn modular_inverse(a: u64, modulus: u64) -> Option<u64> {
    let mut rest = (i128::from(modulus), i128::from(a));
    let mut factor = (0, 1);
    while rest.1 != 0 {
        let quotient = rest.0 / rest.1;
        rest = (rest.1, rest.0 - quotient * rest.1);
        factor = (factor.1, factor.0 - quotient * factor.1);
    }
    (rest.0 == 1).then(|| factor.0.rem_euclid(modulus.into()) as u64)
}
