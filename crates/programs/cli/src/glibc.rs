//! Lets a binary that was built against glibc 2.35 or 2.36 run on 2.34, which RHEL 9 and Amazon Linux 2023 have.
//!
//! The linker binds each function to its newest version in the build machine's glibc. Of those that our dependencies
//! call, only these two have a version after 2.34. Defining them here leaves the linker nothing to bind.

// SAFETY: The function has the signature and the meaning of the C function that it replaces.
#[unsafe(no_mangle)]
extern "C" fn hypot(x: f64, y: f64) -> f64 {
    libm::hypot(x, y)
}

// SAFETY: The function has the signature and the meaning of the C function that it replaces.
#[unsafe(no_mangle)]
extern "C" fn hypotf(x: f32, y: f32) -> f32 {
    libm::hypotf(x, y)
}
