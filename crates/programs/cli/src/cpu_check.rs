//! Refuses to start on a processor that lacks the instructions which this program was compiled for.
//!
//! The default build targets x86-64-v3, so the compiler may use AVX2 in any function, including the ones that run
//! before `main`. On an older processor, or a virtual machine with a generic processor model, the program would die of
//! SIGILL. The check is therefore written in assembly that every x86-64 processor can run, and the dynamic loader calls
//! it through `.preinit_array`, before any other code of this program.

/// In ECX of CPUID leaf 1: SSE3, SSSE3, FMA, CMPXCHG16B, SSE4.1, SSE4.2, MOVBE, POPCNT, OSXSAVE, AVX and F16C.
const BASIC_FEATURES: u32 = bits(&[0, 9, 12, 13, 19, 20, 22, 23, 27, 28, 29]);
/// In EBX of leaf 7: BMI1, AVX2 and BMI2.
const STRUCTURED_FEATURES: u32 = bits(&[3, 5, 8]);
/// In ECX of leaf 0x80000001: LAHF and LZCNT.
const EXTENDED_FEATURES: u32 = bits(&[0, 5]);
/// In XCR0: the kernel saves the SSE and AVX registers.
const SAVED_REGISTERS: u32 = bits(&[1, 2]);

const MESSAGE: &str = "error: this build of Tidewater needs an x86-64-v3 processor (AVX2, BMI2 and FMA), and this one \
    lacks some of those features. In a virtual machine, choose a newer processor model, such as `-cpu host` in QEMU. \
    Otherwise, build for this machine with `RUSTFLAGS=\"\" cargo build --release`.\n";
static MESSAGE_BYTES: [u8; MESSAGE.len()] = *MESSAGE.as_bytes().first_chunk().unwrap();

/// As with bad arguments, nothing has run and a retry cannot help.
const EXIT_CODE: u8 = 2;

const fn bits(positions: &[u32]) -> u32 {
    match positions {
        [] => 0,
        [first, rest @ ..] => (1 << *first) | bits(rest),
    }
}

#[used]
#[unsafe(link_section = ".preinit_array")]
static CHECK_AT_START: extern "C" fn() = check;

// SAFETY: the function follows the C calling convention. It restores RBX, the only callee-saved register that CPUID
// changes. XGETBV runs only after OSXSAVE has been seen, and leaf 7 is read only if the processor has it.
#[unsafe(naked)]
extern "C" fn check() {
    std::arch::naked_asm!(
        "mov r8, rbx",
        "xor eax, eax; cpuid",
        "cmp eax, 7; jb 2f",
        "mov eax, 1; cpuid",
        "not ecx; test ecx, {basic}; jnz 2f",
        "mov eax, 7; xor ecx, ecx; cpuid",
        "not ebx; test ebx, {structured}; jnz 2f",
        "mov eax, 0x80000001; cpuid",
        "not ecx; test ecx, {extended}; jnz 2f",
        "xor ecx, ecx; xgetbv",
        "not eax; test eax, {saved}; jnz 2f",
        "mov rbx, r8",
        "ret",
        "2:",
        // write(STDERR_FILENO, message, length)
        "mov eax, 1; mov edi, 2; lea rsi, [rip + {message}]; mov edx, {length}; syscall",
        // exit_group(EXIT_CODE)
        "mov eax, 231; mov edi, {exit_code}; syscall",
        basic = const BASIC_FEATURES,
        structured = const STRUCTURED_FEATURES,
        extended = const EXTENDED_FEATURES,
        saved = const SAVED_REGISTERS,
        message = sym MESSAGE_BYTES,
        length = const MESSAGE.len(),
        exit_code = const EXIT_CODE,
    )
}
