//! Computes each realistic scan from the seed and the position of its row.
//!
//! Rows are in the order in which they were received, over 30 days that each have a rush hour. Shipments travel in
//! *trailers* of 256 for about three days. A *burst* is one scanner reading 8 to 256 shipments of one trailer, so its
//! rows share a depot, a route and an event. Bursts pick their trailers at random, so a shipment may have no scans or
//! dozens. One burst in twenty is uploaded late, by up to three days.

use crate::generator::{DatasetSpec, MIDNIGHT_MS, ORDINARY_DEPOTS, mix, permute, portable_exp2, uniform};

const SCANS_PER_SHIPMENT: u64 = 8;
const TRAILER: u64 = 256;
const SHORTEST_BURST: u64 = 8;
const DAYS: f64 = 30.0;
const DAYS_IN_TRANSIT: f64 = 3.0;
pub const DAY_US: i64 = 86_400_000_000;
const SCANNERS_PER_DEPOT: u64 = 8;
const SCANNERS_AT_HUB: u64 = 2_000;

/// A trailer passes through these in order. It changes depot at every second one, and route at every fourth.
const EVENTS: [&str; 8] =
    ["PICKUP", "DEPART", "ARRIVE", "SORT", "SORT", "DEPART", "OUT_FOR_DELIVERY", "DELIVERED"];

const SENT_TWICE: f64 = 0.03;
const SCANNED_TWICE: f64 = 0.15;
const LATE: f64 = 0.05;
/// The share of scans without a shipment. As many again have shipment 0.
const UNREADABLE: f64 = 0.05;
const UNROUTED: f64 = 0.2;
const REBILLED: f64 = 0.02;
const UNWEIGHED: f64 = 0.01;
const MISWEIGHED: f64 = 0.0001;
const REFUNDED: f64 = 0.002;

/// The independent streams of random numbers.
#[derive(Clone, Copy)]
pub enum Stream {
    SentTwice,
    ResentAfter,
    BurstLength,
    Age,
    FirstInBurst,
    ScannedTwice,
    Late,
    Lateness,
    Unreadable,
    AtHub,
    Depot,
    Scanner,
    Unrouted,
    Route,
    Rebilled,
    Customer,
    Weight,
    Scale,
    Charge,
    Refunded,
    Device,
    Service,
    Recipient,
    Zip,
}

pub struct Scan {
    pub id: u64,
    pub shipment_id: Option<i64>,
    pub depot: u32,
    pub route: Option<u32>,
    pub event: &'static str,
    pub scanner: u64,
    pub scanned_at_us: i64,
    pub received_at_us: i64,
    pub weight_g: Option<i32>,
    pub charge_cents: i64,
    pub customer: Option<u32>,
}

pub struct Model {
    pub shipments: u64,
    rows: u64,
    hub: f64,
    key: u64,
}

impl Model {
    pub fn of(dataset: &DatasetSpec) -> Self {
        let shipments = (dataset.rows / SCANS_PER_SHIPMENT).max(1);
        Self { shipments, rows: dataset.rows, hub: dataset.hub, key: mix(dataset.seed) }
    }

    pub fn scan(&self, row: u64) -> Scan {
        let id = self.first_sent_in(row);
        let burst = self.burst_of(id);
        let age = self.uniform(Stream::Age, burst);
        let trailer = self.trailer(burst, age);
        let step = (age * EVENTS.len() as f64) as u64;
        let depot = self.depot(trailer * 8 + step / 2);
        let haul = trailer * 8 + step / 4;

        let place = (id - burst).saturating_sub(self.happens(Stream::ScannedTwice, id, SCANNED_TWICE).into());
        let place = (self.below(Stream::FirstInBurst, burst, TRAILER) + place) % TRAILER;
        let shipment = (trailer * TRAILER + place) % self.shipments;
        let shipment_id = match self.uniform(Stream::Unreadable, id) / UNREADABLE {
            ..1.0 => None,
            1.0..2.0 => Some(0),
            _ => Some(self.shipment_id(shipment)),
        };
        let payer = if self.happens(Stream::Rebilled, id, REBILLED) { self.shipments + id } else { shipment };
        let scanners = if depot == ORDINARY_DEPOTS { SCANNERS_AT_HUB } else { SCANNERS_PER_DEPOT };
        let charge_cents = i64::from(self.log_uniform(Stream::Charge, id, 13));
        Scan {
            id,
            shipment_id,
            depot,
            route: (!self.happens(Stream::Unrouted, haul, UNROUTED))
                .then(|| self.log_uniform(Stream::Route, haul, 18)),
            event: EVENTS[step as usize],
            scanner: self.below(Stream::Scanner, burst, scanners),
            scanned_at_us: self.scanned_at_us(id, burst),
            received_at_us: self.received_at_us(row),
            weight_g: self.weight_g(id, shipment),
            charge_cents: if self.happens(Stream::Refunded, id, REFUNDED) {
                -charge_cents
            } else {
                charge_cents
            },
            customer: shipment_id.map(|_| self.customer(payer)),
        }
    }

    /// The row of which this one is a copy, or this row.
    fn first_sent_in(&self, mut row: u64) -> u64 {
        while row > 0 && self.happens(Stream::SentTwice, row, SENT_TWICE) {
            row -= 1 + u64::from(self.log_uniform(Stream::ResentAfter, row, 23)) % row;
        }
        row
    }

    /// The first row of a row's burst. Each block of rows is halved until a coin toss says to stop.
    fn burst_of(&self, row: u64) -> u64 {
        let mut length = TRAILER;
        let middle = |length: u64| row - row % length + length / 2;
        while length > SHORTEST_BURST && self.happens(Stream::BurstLength, middle(length), 0.85) {
            length /= 2;
        }
        row - row % length
    }

    /// The trailer that has made this share of its journey at this row.
    fn trailer(&self, row: u64, age: f64) -> u64 {
        let day = DAYS * row as f64 / self.rows as f64 + DAYS_IN_TRANSIT * (1.0 - age);
        (self.shipments as f64 * day / (DAYS + DAYS_IN_TRANSIT)) as u64 / TRAILER
    }

    /// When a shipment's journey starts. The first shipments start before the first scan.
    pub fn shipped_at_us(&self, shipment: u64) -> i64 {
        timestamp_us((DAYS + DAYS_IN_TRANSIT) * shipment as f64 / self.shipments as f64 - DAYS_IN_TRANSIT)
    }

    fn depot(&self, stay: u64) -> u32 {
        let place = self.uniform(Stream::Depot, stay);
        let ordinary = (f64::from(ORDINARY_DEPOTS) * place * place) as u32;
        if self.happens(Stream::AtHub, stay, self.hub) { ORDINARY_DEPOTS } else { ordinary }
    }

    /// Ten times as many rows arrive at noon as at midnight.
    fn received_at_us(&self, row: u64) -> i64 {
        let day = DAYS * row as f64 / self.rows as f64;
        let part = day.fract();
        timestamp_us(day + 1.5 * part * (1.0 - part) * (1.0 - 2.0 * part))
    }

    /// A scanner reads one shipment a second, and its clock counts milliseconds.
    fn scanned_at_us(&self, row: u64, burst: u64) -> i64 {
        let is_late = self.happens(Stream::Late, burst, LATE);
        let late_s = self.log_uniform(Stream::Lateness, burst, if is_late { 8 } else { 0 }) * 1024 - 1024;
        let before_ms =
            (u64::from(late_s) + TRAILER - (row - burst)) * 1000 + self.below(Stream::Device, row, 1000);
        (self.received_at_us(burst) / 1000 - before_ms as i64) * 1000
    }

    fn weight_g(&self, row: u64, shipment: u64) -> Option<i32> {
        let weight_g = 50 + self.log_uniform(Stream::Weight, shipment, 15) as i32;
        match self.uniform(Stream::Scale, row) {
            ..MISWEIGHED => Some(weight_g * 1000),
            MISWEIGHED..UNWEIGHED => None,
            error => Some(weight_g + (20.0 * error) as i32),
        }
    }

    /// A positive id.
    pub fn shipment_id(&self, shipment: u64) -> i64 {
        permute(shipment.wrapping_add(self.key), 48) as i64 + 1
    }

    pub fn customer(&self, shipment: u64) -> u32 {
        self.log_uniform(Stream::Customer, shipment, (self.rows / 32).clamp(2, 1 << 26).ilog2())
    }

    fn uniform(&self, stream: Stream, of: u64) -> f64 {
        uniform(mix(self.key.wrapping_add(stream as u64)), of)
    }

    fn happens(&self, stream: Stream, of: u64, chance: f64) -> bool {
        self.uniform(stream, of) < chance
    }

    pub fn below(&self, stream: Stream, of: u64, end: u64) -> u64 {
        (end as f64 * self.uniform(stream, of)) as u64
    }

    /// A number from 1 up to 2 to the power of `bits`. Small numbers are the most common.
    fn log_uniform(&self, stream: Stream, of: u64, bits: u32) -> u32 {
        portable_exp2(f64::from(bits) * self.uniform(stream, of)) as u32
    }
}

fn timestamp_us(day: f64) -> i64 {
    MIDNIGHT_MS * 1000 + (day * DAY_US as f64) as i64
}
