//! Compares the join, the sort and the window with naive references, on random tables with NULLs, ties and skew.
//!
//! Each case runs with budgets that force spills at every level, and with its input in another order each time.

mod join;
mod sort;
mod table;
mod window;
