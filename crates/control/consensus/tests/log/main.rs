//! Tests of consensus alone, on virtual time. `tidewater-sim` tests it again with the rest of the control
//! plane.

mod chaos;
mod cluster;
mod elections;
mod founding;
mod membership;
mod restarts;
