//! The log alone, on virtual time. `tidewater-sim` runs it again under the rest of the control plane.

mod chaos;
mod cluster;
mod elections;
mod membership;
mod restarts;
