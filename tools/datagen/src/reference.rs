//! The rollup's reference answer, computed shipment by shipment.
//!
//! With all of a shipment's scans at hand, a distinct count is a plain count: the shipment adds one to each group
//! that it touches. Groups are array slots of 48 bytes, so the largest dataset needs 2.4 GB, and about 13 MB more
//! for each thread.

use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use crate::ResultDigest;
use crate::generator::{
    DatasetSpec, Generator, LEGS_PER_DEPOT, LEGS_PER_ROUTE, ORDINARY_DEPOTS, ROUTES, customer_id, depot_name,
    route_id,
};

/// A dataset whose row count is not a multiple of eight has more than eight legs.
const MAX_LEGS: usize = 15;
const SHIPMENTS_PER_CHUNK: u64 = 1 << 14;
/// Each thread keeps its own totals for the largest customers. The others are too many to copy, and so rare that
/// threads seldom contend for their locks.
const LARGE_CUSTOMERS: u32 = 1 << 16;
const CUSTOMERS_PER_LOCK: usize = 64;

#[derive(Clone, Copy)]
struct Totals {
    scans: i64,
    weight_g: i64,
    charge_cents: i64,
    first_scan_us: i64,
    last_scan_us: i64,
    shipments: i64,
}

impl Totals {
    const NONE: Self = Self {
        scans: 0,
        weight_g: 0,
        charge_cents: 0,
        first_scan_us: i64::MAX,
        last_scan_us: i64::MIN,
        shipments: 0,
    };

    /// The totals of some scans of one shipment. `is_new` is false if their group has counted the shipment already.
    fn of(scans: &[Self], is_new: bool) -> Self {
        let mut totals = Self { shipments: is_new.into(), ..Self::NONE };
        scans.iter().for_each(|scan| totals.add(scan));
        totals
    }

    fn add(&mut self, other: &Self) {
        self.scans += other.scans;
        self.weight_g += other.weight_g;
        self.charge_cents += other.charge_cents;
        self.first_scan_us = self.first_scan_us.min(other.first_scan_us);
        self.last_scan_us = self.last_scan_us.max(other.last_scan_us);
        self.shipments += other.shipments;
    }

    fn digest(
        &self,
        route: Option<i32>,
        depot: Option<&str>,
        customer: Option<i64>,
        level: i64,
    ) -> ResultDigest {
        if self.scans == 0 {
            return ResultDigest::default();
        }
        let numbers = [
            route.map(i64::from),
            customer,
            Some(level),
            Some(self.scans),
            Some(self.weight_g),
            Some(self.charge_cents),
            Some(self.first_scan_us),
            Some(self.last_scan_us),
            Some(self.shipments),
        ];
        ResultDigest::of_row(depot, numbers.map(|number| number.map(i128::from)))
    }
}

type SmallCustomers = [Mutex<[Totals; CUSTOMERS_PER_LOCK]>];

/// One thread's totals. Route 0 stands for no route.
struct ThreadTotals {
    routes: Vec<Totals>,
    depots: Vec<Totals>,
    large_customers: Vec<Totals>,
}

impl ThreadTotals {
    fn new() -> Self {
        let none = |groups: u32| vec![Totals::NONE; groups as usize];
        Self {
            routes: none(ROUTES),
            depots: none(ORDINARY_DEPOTS + 1),
            large_customers: none(LARGE_CUSTOMERS),
        }
    }

    fn add_shipment(&mut self, generator: &Generator, shipment: u64, small_customers: &SmallCustomers) {
        let weight_g = generator.weight_g(shipment).into();
        let mut scans = [Totals::NONE; MAX_LEGS];
        let mut legs = 0;
        for (leg, row) in generator.scans_of(shipment) {
            let at = generator.scanned_at_us(row);
            let charge_cents = generator.charge_cents(row);
            scans[leg as usize] = Totals {
                scans: 1,
                weight_g,
                charge_cents,
                first_scan_us: at,
                last_scan_us: at,
                shipments: 0,
            };
            legs += 1;
        }
        let scans = &scans[..legs];
        add_stays(&mut self.routes, scans, LEGS_PER_ROUTE, |leg| generator.route(shipment, leg).unwrap_or(0));
        add_stays(&mut self.depots, scans, LEGS_PER_DEPOT, |leg| generator.depot(shipment, leg));
        let whole = Totals::of(scans, true);
        let customer = generator.customer(shipment) as usize;
        match self.large_customers.get_mut(customer) {
            Some(totals) => totals.add(&whole),
            None => {
                let mut some =
                    small_customers[customer / CUSTOMERS_PER_LOCK].lock().expect("no thread panics");
                some[customer % CUSTOMERS_PER_LOCK].add(&whole);
            }
        }
    }

    fn merge(mut self, other: Self) -> Self {
        let mine = self.routes.iter_mut().chain(&mut self.depots).chain(&mut self.large_customers);
        let theirs = other.routes.iter().chain(&other.depots).chain(&other.large_customers);
        mine.zip(theirs).for_each(|(mine, theirs)| mine.add(theirs));
        self
    }
}

/// Adds a shipment that stays in each group for so many legs, and may come back to one.
#[inline]
fn add_stays(groups: &mut [Totals], scans: &[Totals], legs: u64, group_at: impl Fn(u64) -> u32) {
    let mut visited = [u32::MAX; MAX_LEGS];
    for (stay, scans) in scans.chunks(legs as usize).enumerate() {
        let group = group_at(stay as u64 * legs);
        groups[group as usize].add(&Totals::of(scans, !visited[..stay].contains(&group)));
        visited[stay] = group;
    }
}

impl DatasetSpec {
    /// The digest of the rollup's result. It uses every core.
    pub fn reference(&self) -> ResultDigest {
        let generator = Generator::of(self);
        let locks = (generator.customers as usize).div_ceil(CUSTOMERS_PER_LOCK);
        let small: Vec<_> = (0..locks).map(|_| Mutex::new([Totals::NONE; CUSTOMERS_PER_LOCK])).collect();
        let thread_totals = aggregate_shipments(&generator, &small);

        let route = |(route, totals): (u32, &Totals)| {
            totals.digest((route > 0).then(|| route_id(route)), None, None, 0b011)
        };
        let depot =
            |(depot, totals): (u32, &Totals)| totals.digest(None, Some(&depot_name(depot)), None, 0b101);
        let customer =
            |(one, totals): (u32, Totals)| totals.digest(None, None, Some(customer_id(one)), 0b110);
        let small = small.into_iter().flat_map(|some| some.into_inner().expect("no thread panics"));
        ((0..).zip(&thread_totals.routes).map(route))
            .chain((0..).zip(&thread_totals.depots).map(depot))
            .chain((0..).zip(thread_totals.large_customers).map(customer))
            .chain((0..).zip(small).map(customer))
            .sum()
    }
}

fn aggregate_shipments(generator: &Generator, small_customers: &SmallCustomers) -> ThreadTotals {
    let next = AtomicU64::new(0);
    let work = || {
        let mut thread_totals = ThreadTotals::new();
        loop {
            let start = next.fetch_add(SHIPMENTS_PER_CHUNK, Ordering::Relaxed);
            if start >= generator.shipments {
                return thread_totals;
            }
            for shipment in start..generator.shipments.min(start + SHIPMENTS_PER_CHUNK) {
                thread_totals.add_shipment(generator, shipment, small_customers);
            }
        }
    };
    // A thread's own totals pay only if it gets a fair amount of work.
    let useful = generator.shipments.div_ceil(64 * SHIPMENTS_PER_CHUNK) as usize;
    let threads = thread::available_parallelism().map_or(1, NonZeroUsize::get).min(useful);
    thread::scope(|scope| {
        let others: Vec<_> = (1..threads).map(|_| scope.spawn(work)).collect();
        let mine = work();
        others
            .into_iter()
            .map(|other| other.join().expect("no thread panics"))
            .fold(mine, ThreadTotals::merge)
    })
}
