//! Looks a batch of keys up in a table that the rest of a task keeps pushing out of the cache.
//!
//! A load that misses holds up the instructions after it, so a plain loop has only a few misses outstanding. A prefetch
//! holds nothing up.

use crate::prefetch_to_l2;

const PREFETCH_KEYS: usize = 128;

/// Returns `value(key, entry)` for each key, where `entry` is the table's at `index(key)`.
#[inline(always)]
pub fn look_up<K: Copy, E: Copy, V>(
    table: &[E],
    keys: &[K],
    index: impl Fn(K) -> usize,
    value: impl Fn(K, E) -> V,
) -> Vec<V> {
    let mut values = Vec::with_capacity(keys.len());
    let (first, ahead) = keys.split_at(PREFETCH_KEYS.min(keys.len()));
    first.iter().for_each(|&key| prefetch_to_l2(table, index(key)));
    values.extend(keys.iter().zip(ahead).map(|(&key, &ahead)| {
        prefetch_to_l2(table, index(ahead));
        value(key, table[index(key)])
    }));
    values.extend(keys[values.len()..].iter().map(|&key| value(key, table[index(key)])));
    values
}
