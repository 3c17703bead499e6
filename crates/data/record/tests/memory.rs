//! A buffer takes the memory that it was given, however many buckets and kinds of record it has.
//!
//! This is one test in a program of its own, because it measures the memory of the whole process.

use tidewater_record::{
    BucketBuffer, Buckets, Codebook, ColumnVector, ColumnarBatch, HashPartitioner, RecordKindId, hash_vectors,
};
use tidewater_sys::process::private_memory;

const BATCH_ROWS: u64 = 1000;

#[test]
fn a_buffer_of_many_chains_stays_within_its_memory() {
    // The chains of the last buffer would alone take more than all of it.
    for (memory, buckets, kinds) in [(16 << 20, 12_000, 2), (8 << 20, 3000, 300), (64 << 10, 8000, 1)] {
        let mut partitioner = HashPartitioner::new(Buckets::all(buckets), memory, Codebook::default());
        let before = private_memory(std::process::id());
        let (mut peak, mut hashes, mut spilled_rows) = (before, Vec::new(), 0);
        let batches = memory as u64 / BATCH_ROWS / 2;
        for number in 0..batches {
            let values = (number * BATCH_ROWS..).take(BATCH_ROWS as usize).map(|row| row * row).collect();
            let batch =
                ColumnarBatch { rows: BATCH_ROWS as usize, vectors: vec![ColumnVector::from_bits(values)] };
            hash_vectors(&batch.vectors, batch.rows, 1, &mut hashes);
            let mut spill = |full: &BucketBuffer| {
                peak = peak.max(private_memory(std::process::id()));
                spilled_rows += full.rows();
                Ok(())
            };
            partitioner.push(RecordKindId(number as u32 % kinds), &batch, &hashes, &mut spill).unwrap();
        }
        assert!(spilled_rows > 0);
        assert_eq!(spilled_rows + partitioner.buffer.rows(), batches * BATCH_ROWS);
        assert!(peak - before < 1 << 20, "{buckets} buckets took {} bytes more", peak - before);
    }
}
