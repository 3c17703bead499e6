//! A parallel map for the client's listing, footer reads and sampling.

use std::thread;

/// The client mostly waits for small reads, so this does not depend on its cores.
pub(crate) const THREADS: usize = 16;

/// Runs `work` for each item on its own thread. Returns the results in order, or the earliest error.
pub(crate) fn parallel_map<I: Send, T: Send, E: Send>(
    items: impl Iterator<Item = I>,
    work: impl Fn(I) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a panic ends the process")).collect()
    })
}

/// Like `parallel_map`, for any number of items. Each thread takes consecutive items, with its own `state`.
pub fn parallel_map_with<I: Sync, S, T: Send, E: Send>(
    items: &[I],
    state: impl Fn() -> S + Sync,
    work: impl Fn(&I, &mut S) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    let chunks = parallel_map(items.chunks(items.len().div_ceil(THREADS).max(1)), |chunk| {
        let mut state = state();
        chunk.iter().map(|item| work(item, &mut state)).collect::<Result<Vec<T>, E>>()
    });
    Ok(chunks?.into_iter().flatten().collect())
}
