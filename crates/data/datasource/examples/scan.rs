//! Scans files on one thread as a worker would, and prints what a row costs.
//!
//!     cargo run --release -p tidewater-datasource --example scan -- PATH [MEMORY]

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use tidewater_datasource::{PathOpener, build_input, resolve_table, sample, scan};
use tidewater_sys::process::{ResidentMemory, configure_allocator};
use tidewater_types::{ByteCount, InputSplits};

fn main() -> Result<(), Box<dyn Error>> {
    configure_allocator(1, 4 << 20);
    let path = std::env::args().nth(1).ok_or("give a Parquet or CSV file, a folder or a glob")?;
    let memory: ByteCount = std::env::args().nth(2).as_deref().unwrap_or("11MiB").parse()?;

    let started = Instant::now();
    let source = resolve_table(&path)?;
    let input = build_input(&source, ByteCount::mib(64), &PathOpener)?;
    println!("pinned and cut {} files, {}, in {:.1?}", input.files.len(), input.size(), started.elapsed());

    let (started, cpu_before_ns, splits, mut rows) = (Instant::now(), cpu_ns()?, InputSplits::new(&input), 0);
    for split in 0..splits.count() {
        let split = splits.get(&input, split);
        for batch in scan(&input, split, source.schema.clone(), memory.as_usize(), Arc::new(PathOpener)) {
            rows += batch?.num_rows();
        }
    }
    let (wall, cpu) =
        (started.elapsed().as_nanos() as f64 / rows as f64, (cpu_ns()? - cpu_before_ns) / rows as f64);
    let peak = ByteCount(ResidentMemory::of(std::process::id()).peak);
    println!("scanned {rows} rows: {wall:.1} ns a row, {cpu:.1} of them decoding; peak {peak} resident");

    let started = Instant::now();
    let rows = sample(&source, &source.schema, 250_000, &PathOpener)?.estimated_rows;
    let peak = ByteCount(ResidentMemory::of(std::process::id()).peak);
    println!("sampled in {:.1?}, estimating {rows} rows; peak {peak} resident", started.elapsed());
    Ok(())
}

/// How long this thread has been on a core.
fn cpu_ns() -> Result<f64, Box<dyn Error>> {
    Ok(std::fs::read_to_string("/proc/thread-self/schedstat")?.split(' ').next().unwrap_or("").parse()?)
}
