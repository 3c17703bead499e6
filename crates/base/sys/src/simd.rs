//! Function multiversioning: a loop is compiled twice, and the copy for AVX-512 runs where the processor has it.
//!
//! The binary requires only AVX2. AVX-512 adds what the row codec and the hash need most: unsigned comparisons,
//! masks, and 64-bit multiplications and maxima. Both copies come from the same safe source code.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

static IS_PORTABLE_FORCED: AtomicBool = AtomicBool::new(false);

/// Makes the whole process run the portable copies, so that one processor can test both.
pub fn force_portable_loops(is_forced: bool) {
    IS_PORTABLE_FORCED.store(is_forced, Relaxed);
}

/// Calls the closure with a mutable reference, using the widest SIMD instructions that the processor runs well.
///
/// The reference should be to what the loop writes. Because it is a parameter, the compiler knows that it aliases
/// nothing that the loop reads, which it must know to use gathers. Only code that is inlined into the closure gains.
#[macro_export]
macro_rules! vectorized {
    ($output:expr, |$parameter:ident| $body:expr) => {
        $crate::run_vectorized(
            $output,
            #[inline(always)]
            move |$parameter| $body,
        )
    };
}

/// The implementation of [`vectorized!`].
#[doc(hidden)]
#[inline(always)]
pub fn run_vectorized<O: ?Sized, T>(output: &mut O, kernel: impl FnOnce(&mut O) -> T) -> T {
    #[inline(never)]
    fn portable<O: ?Sized, T>(output: &mut O, kernel: impl FnOnce(&mut O) -> T) -> T {
        kernel(output)
    }

    #[cfg(target_arch = "x86_64")]
    if *x86::HAS_FAST_AVX512 && !IS_PORTABLE_FORCED.load(Relaxed) {
        // SAFETY: the processor has every feature that the function enables.
        return unsafe { x86::with_avx512(output, kernel) };
    }
    portable(output, kernel)
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::sync::LazyLock;

    /// The last two features are not used. Together they select Sapphire Rapids, Zen 4 and their successors, because
    /// earlier processors lower their clock for 512-bit instructions, or have gathers that microcode has slowed.
    pub static HAS_FAST_AVX512: LazyLock<bool> = LazyLock::new(|| {
        is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vbmi2")
            && is_x86_feature_detected!("avx512bf16")
    });

    #[target_feature(enable = "avx512f,avx512vl,avx512dq,avx512bw")]
    pub fn with_avx512<O: ?Sized, T>(output: &mut O, kernel: impl FnOnce(&mut O) -> T) -> T {
        kernel(output)
    }
}
