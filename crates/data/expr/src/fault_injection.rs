//! `misbehave(how)`: a function that fails in every way that a task can, to test that workers survive it.
//!
//! It exists only with the `fault-injection` feature, which only tests enable. It returns 0 for any
//! argument that it does not know, so a test can hide one bad row among many.

use std::hint::black_box;
use std::sync::Arc;

use arrow::array::{AsArray, Int64Array};
use arrow::datatypes::DataType;
use datafusion_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};

pub(crate) fn misbehave() -> Arc<ScalarUDF> {
    let evaluate = |arguments: &[ColumnarValue]| {
        let hows = arguments[0].to_array(1)?;
        hows.as_string::<i32>().iter().flatten().for_each(act);
        Ok(ColumnarValue::Array(Arc::new(Int64Array::from_value(0, hows.len()))))
    };
    let udf = create_udf(
        "misbehave",
        vec![DataType::Utf8],
        DataType::Int64,
        Volatility::Immutable,
        Arc::new(evaluate),
    );
    Arc::new(udf)
}

fn act(how: &str) {
    match how {
        "panic" => panic!("misbehave() was asked to panic"),
        "abort" => std::process::abort(),
        "exit" => std::process::exit(0),
        "recurse" => drop(black_box(recurse(0))),
        "allocate at once" => drop(black_box(vec![1u8; 1 << 30])),
        "allocate 150 MiB" => drop(black_box(vec![1u8; 150 << 20])),
        "allocate fallibly" => drop(black_box(black_box(&mut Vec::<u8>::new()).try_reserve(1 << 30))),
        "allocate gradually" => loop {
            black_box(vec![1u8; 4000].leak());
        },
        // Nothing is resident until all has been allocated, which would fool a check of the resident size.
        "allocate then touch" => {
            let mut untouched: Vec<Vec<u8>> =
                (0..256).map(|_| black_box(Vec::with_capacity(4 << 20))).collect();
            untouched.iter_mut().for_each(|buffer| buffer.resize(4 << 20, 1));
            black_box(untouched);
        }
        "loop" => loop {
            std::hint::spin_loop();
        },
        "sleep" => loop {
            std::thread::park();
        },
        _ => {}
    }
}

fn recurse(depth: u64) -> u64 {
    let frame = black_box([depth; 64]);
    if black_box(true) { recurse(depth + 1) + frame[0] } else { 0 }
}
