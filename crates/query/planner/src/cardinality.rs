//! Estimating how many distinct keys an input has, from a sample that is a tiny part of it.
//!
//! The evidence is the sample's *frequency spectrum*: how many keys were seen once, twice, and so on. Two
//! models extrapolate from it.
//!
//! - **A finite Zipf law** (as in Evert's finite Zipf-Mandelbrot model), of which equally likely keys are a
//!   special case. The ratios between the counts give the exponent, and the shortage of keys seen once tells
//!   where the tail ends. It is used when it fits.
//! - **Heaps' law** otherwise. By the Good-Turing argument, the share of keys seen once is the slope of the
//!   curve on logarithmic axes, and that slope is assumed to hold. Real slopes fall, so this is an upper bound.

use std::sync::LazyLock;

/// The spectrum's bins start at these numbers of occurrences. A key beyond the last is certain to occur again.
const BIN_STARTS: [usize; BINS + 1] = [1, 2, 3, 4, 5, 7, 9, 13, 17, 25];
const BINS: usize = 9;
/// A key's *rate* is its expected number of occurrences in a sample of this size. The model has `RATES` rates,
/// which fall from this one by factors of `RATE_STEP`.
const MAX_RATE: f64 = 64.0;
const RATE_STEP: f64 = 1.25;
const RATES: usize = 96;
/// A fit is rejected if its chi-square exceeds this plus an allowance for each key, because no real input follows
/// Zipf's law exactly.
const MAX_CHI_SQUARE: f64 = 30.0;
const MAX_CHI_SQUARE_PER_KEY: f64 = 0.002;
/// Of the fits whose chi-square is within this of the best, the one with the most keys is taken.
const CHI_SQUARE_TOLERANCE: f64 = 2.0;
/// The input counts as clustered by key if more than this share of the repeated keys repeat within one batch only.
const MAX_CLUSTERED_SHARE: f64 = 0.25;
/// The fitted curve is tabulated for inputs from 1/64 of the sample, each this many times larger than the last.
const CURVE_STEP: f64 = 2.0;
const FIRST_CURVE_POINT: f64 = 1.0 / 64.0;
const CURVE_POINTS: usize = 32;

type Bins = [f64; BINS];

#[derive(Default)]
pub struct FrequencySpectrum {
    records: f64,
    keys: f64,
    bins: Bins,
    /// Keys that occur only in one batch or in two adjacent ones, however often. In sorted input, all keys do.
    single_batch_keys: f64,
}

/// The number of distinct keys, as a function of the number of records.
#[derive(Clone, Copy, Debug, Default)]
pub struct CardinalityEstimate {
    records: f64,
    keys: f64,
    slope: f64,
    /// The logarithm of the keys at each point, if the Zipf law fits.
    curve: Option<[f32; CURVE_POINTS]>,
    max_keys: Option<f64>,
}

/// A set of keys that are all equally likely.
#[derive(Clone, Copy)]
struct KeyClass {
    rate: f64,
    keys: f64,
}

impl FrequencySpectrum {
    pub fn add_key(&mut self, occurrences: usize, is_in_one_batch: bool) {
        self.records += occurrences as f64;
        self.keys += 1.0;
        self.single_batch_keys += f64::from(u8::from(is_in_one_batch));
        if let Some(bin) = self.bins.get_mut(BIN_STARTS.partition_point(|&start| start <= occurrences) - 1) {
            *bin += 1.0;
        }
    }

    pub fn cardinality(&self) -> CardinalityEstimate {
        let seen_once = self.bins[0];
        let is_clustered = self.single_batch_keys - seen_once > (self.keys - seen_once) * MAX_CLUSTERED_SHARE;
        let can_fit = !is_clustered && seen_once > 0.0 && self.bins[1] > 0.0;
        let classes = can_fit.then(|| self.fit_uniform().or_else(|| self.fit_zipf())).flatten();
        CardinalityEstimate {
            records: self.records,
            keys: self.keys,
            slope: self.single_batch_keys / self.keys.max(1.0),
            curve: classes.map(|classes| self.curve(&classes)),
            max_keys: None,
        }
    }

    /// Fits equally likely keys, with Chao's estimator.
    fn fit_uniform(&self) -> Option<Vec<KeyClass>> {
        let rate = 2.0 * self.bins[1] / self.bins[0];
        let (chi_square, keys) = self.compare(&bin_probabilities(rate));
        (chi_square <= MAX_CHI_SQUARE).then(|| vec![KeyClass { rate, keys }])
    }

    /// Fits a finite Zipf law, by a grid search over the exponent and the length of the tail.
    fn fit_zipf(&self) -> Option<Vec<KeyClass>> {
        static PROBABILITIES: LazyLock<Vec<Bins>> =
            LazyLock::new(|| rates().map(bin_probabilities).collect());
        let max_chi_square = MAX_CHI_SQUARE + MAX_CHI_SQUARE_PER_KEY * self.keys;
        let mut fits = Vec::new();
        for exponent in exponents() {
            let growth = RATE_STEP.powf(exponent);
            let mut shape = Bins::default();
            let mut weight = 1.0;
            let mut total_weight = 0.0;
            for (classes, probabilities) in (1..).zip(PROBABILITIES.iter()) {
                shape
                    .iter_mut()
                    .zip(probabilities)
                    .for_each(|(bin, probability)| *bin += weight * probability);
                total_weight += weight;
                weight *= growth;
                let (chi_square, scale) = self.compare(&shape);
                if chi_square <= max_chi_square {
                    fits.push(ZipfFit { chi_square, growth, classes, scale, keys: scale * total_weight });
                }
            }
        }
        let best = fits.iter().map(|fit| fit.chi_square).min_by(f64::total_cmp)?;
        let plausible = fits.iter().filter(|fit| fit.chi_square <= best + CHI_SQUARE_TOLERANCE);
        let fit = plausible.max_by(|a, b| a.keys.total_cmp(&b.keys))?;
        let class = |(step, rate)| KeyClass { rate, keys: fit.scale * fit.growth.powi(step) };
        Some((0..).zip(rates()).take(fit.classes).map(class).collect())
    }

    /// Scales a spectrum to as many keys as this one has. Returns the chi-square and the scale.
    fn compare(&self, shape: &Bins) -> (f64, f64) {
        let scale = self.bins.iter().sum::<f64>() / shape.iter().sum::<f64>();
        let term = |(seen, share): (&f64, &f64)| (seen - share * scale).powi(2) / (share * scale + 1.0);
        (self.bins.iter().zip(shape).map(term).sum(), scale)
    }

    fn curve(&self, classes: &[KeyClass]) -> [f32; CURVE_POINTS] {
        std::array::from_fn(|point| {
            let size = FIRST_CURVE_POINT * CURVE_STEP.powi(point as i32);
            let more =
                |class: &KeyClass| class.keys * ((-class.rate).exp_m1() - (-class.rate * size).exp_m1());
            (self.keys + classes.iter().map(more).sum::<f64>()).max(1.0).ln() as f32
        })
    }
}

/// Each class of keys is rarer than the last by [`RATE_STEP`], and has `growth` times its keys.
struct ZipfFit {
    chi_square: f64,
    growth: f64,
    classes: usize,
    /// The number of keys in the first class. `keys` is the number in all classes.
    scale: f64,
    keys: f64,
}

/// The inverses of the Zipf exponents that are tried. Near 1, a small change moves the end of the tail far.
fn exponents() -> impl Iterator<Item = f64> {
    let fine = (0..70).map(|step| f64::from(step) * 0.02);
    let coarse = (14..=40).map(|step| f64::from(step) * 0.1);
    fine.chain(coarse)
}

fn rates() -> impl Iterator<Item = f64> {
    std::iter::successors(Some(MAX_RATE), |rate| Some(rate / RATE_STEP)).take(RATES)
}

/// The Poisson probability that a key with this rate falls in each bin.
fn bin_probabilities(rate: f64) -> Bins {
    let mut probability = (-rate).exp();
    std::array::from_fn(|bin| {
        let next = |occurrences| {
            probability *= rate / occurrences as f64;
            probability
        };
        (BIN_STARTS[bin]..BIN_STARTS[bin + 1]).map(next).sum()
    })
}

impl CardinalityEstimate {
    /// The expected number of distinct keys in this many records.
    pub fn keys_in(&self, records: f64) -> f64 {
        if self.records == 0.0 {
            return records.min(1.0);
        }
        let size = records / self.records;
        let position = (size / FIRST_CURVE_POINT).log(CURVE_STEP);
        let keys = match self.curve.as_ref().filter(|_| position >= 0.0) {
            Some(curve) => {
                let point = (position as usize).min(CURVE_POINTS - 2);
                let rise = f64::from(curve[point + 1] - curve[point]);
                (f64::from(curve[point]) + rise * (position - point as f64)).exp()
            }
            None => self.keys * size.powf(self.slope),
        };
        keys.min(records).min(self.max_keys.unwrap_or(records))
    }

    /// Adds an upper bound that is known from elsewhere.
    pub fn at_most(self, keys: f64) -> Self {
        Self { max_keys: Some(keys.max(self.keys)), ..self }
    }

    /// Whether no key of the sample occurred in two separate places of the input.
    pub fn has_no_repeats(&self) -> bool {
        /// This is below one because truncated hashes sometimes collide.
        const MIN_SLOPE: f64 = 0.9999;
        self.slope >= MIN_SLOPE
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    const SAMPLE_ROWS: u64 = 128 << 10;
    const INPUT_ROWS: u64 = 8 << 20;

    /// A number from 0 up to 1, by SplitMix64.
    fn uniform(row: u64) -> f64 {
        let mixed = row.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((mixed ^ (mixed >> 31)) >> 11) as f64 / (1u64 << 53) as f64
    }

    /// The estimated number of keys divided by the true number.
    fn error(key_of: impl Fn(u64) -> u64) -> f64 {
        const PLACES: u64 = 16;
        let mut occurrences = HashMap::<u64, Vec<u64>>::new();
        for place in 0..PLACES {
            let rows = (place * INPUT_ROWS / PLACES..).take((SAMPLE_ROWS / PLACES) as usize);
            rows.for_each(|row| occurrences.entry(key_of(row)).or_default().push(place));
        }
        let mut spectrum = FrequencySpectrum::default();
        occurrences
            .values()
            .for_each(|places| spectrum.add_key(places.len(), places.first() == places.last()));
        let mut keys: Vec<u64> = (0..INPUT_ROWS).map(key_of).collect();
        keys.sort_unstable();
        keys.dedup();
        spectrum.cardinality().keys_in(INPUT_ROWS as f64) / keys.len() as f64
    }

    #[test]
    fn estimates_are_close_for_skewed_uniform_and_sorted_keys() {
        let errors = [
            ("log-uniform over 200,000", error(|row| 2e5f64.powf(uniform(row)) as u64)),
            ("log-uniform over 30 million", error(|row| 3e7f64.powf(uniform(row)) as u64)),
            ("Zipf with exponent 0.5", error(|row| (1e6 * uniform(row).powi(2)) as u64)),
            ("Zipf with exponent 1.3", error(|row| uniform(row).powf(-1.0 / 0.3) as u64)),
            ("uniform over 2,000", error(|row| (2e3 * uniform(row)) as u64)),
            ("uniform over 100,000", error(|row| (1e5 * uniform(row)) as u64)),
            ("uniform over 3 million", error(|row| (3e6 * uniform(row)) as u64)),
            ("unique", error(|row| row)),
            ("sorted", error(|row| row / 5)),
            ("half hot and half unique", error(|row| if row % 2 == 0 { row % 100 } else { row })),
        ];
        assert!(errors.iter().all(|(_, error)| (0.7..1.5).contains(error)), "{errors:#.2?}");
    }
}
