//! This test has a process to itself, because it limits that process's memory.

use std::hint::black_box;
use std::thread;

use tidewater_sys::{PageBuffer, process, retain_free_pages, retained_page_bytes, spawn_thread};

#[global_allocator]
static ALLOCATOR: tidewater_executor::ExecutorAllocator = tidewater_executor::ExecutorAllocator;

#[test]
fn spare_pages_give_way_to_any_allocation_that_needs_their_room() {
    const LIMIT: usize = 512 << 20;
    /// Two of these do not fit.
    const LARGE: usize = 300 << 20;
    process::limit_private_memory(LIMIT as u64).unwrap();
    retain_free_pages(LIMIT, None);
    let allocations: [fn(); 4] = [
        || drop(black_box(Vec::<u8>::with_capacity(LARGE))),
        || black_box(&mut vec![0u8]).reserve_exact(LARGE),
        || drop(PageBuffer::sparse(LARGE)),
        || drop(PageBuffer::sparse_huge(LARGE)),
    ];
    for allocate in allocations {
        drop(PageBuffer::new(LARGE));
        assert_eq!(retained_page_bytes(), LARGE);
        allocate();
        assert_eq!(retained_page_bytes(), 0);
    }

    // The retained pages now take all of the limit, and a thread's stacks do not come from the allocator.
    drop(PageBuffer::new(LARGE));
    process::limit_private_memory(LARGE as u64).unwrap();
    assert!(thread::Builder::new().spawn(|| ()).is_err());
    spawn_thread(thread::Builder::new(), || ()).unwrap().join().unwrap();
    assert_eq!(retained_page_bytes(), 0);
}
