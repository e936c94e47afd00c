//! An application's interface to Kestrel's kernel, as kestrel.h is for C. docs/applications.md is the guide.
//! The application names its function with `kestrel::entry!`.

#![no_std]

use core::arch::asm;

pub const MAX_ACCOUNTS: usize = 1 << 23;
pub const MAX_DATA: usize = 240;
pub const MAX_RESULT: usize = 56;
pub const MAX_ASSETS: u32 = 512;
/// The asset of every account but a purse.
pub const DOLLARS: u32 = 0;
const SCRATCH: usize = 0x0600_0000;
const SCRATCH_SIZE: usize = 32 << 20;

/// Why a call is not accepted. It is then undone whole.
#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(u64)]
pub enum Error {
    Overdraft = 2,
    Overflow = 3,
    Invalid = 4,
    OverLimit = 8,
}

pub type Result = core::result::Result<(), Error>;

const ACCEPTED: u64 = 1;

#[repr(C)]
pub struct Call {
    /// The caller's account.
    pub from: u32,
    pub allowance: u32,
    pub argument: u64,
    /// The most that the caller lets this call take, in units of `asset`.
    pub limit: u64,
    pub height: u64,
    /// Of the call's block, in Unix milliseconds.
    pub time: u64,
    /// The account that the limit is of.
    pub payer: u32,
    pub asset: u32,
    length: u64,
    data: [u64; MAX_DATA / 8],
    /// The account that the caller asks to have paid, or else `from`.
    pub payee: u32,
    pub payee_asset: u32,
}

impl Call {
    pub fn bytes(&self) -> &[u8] {
        unsafe { core::slice::from_raw_parts(self.data.as_ptr().cast(), self.length as usize) }
    }

    /// The data as numbers. A last one that is short is padded with zeros.
    pub fn words(&self) -> &[u64] {
        &self.data[..(self.length as usize).div_ceil(8).min(MAX_DATA / 8)]
    }
}

#[repr(C)]
struct Answer {
    length: usize,
    words: [u64; MAX_RESULT / 8],
}

const ANSWER: *mut Answer = (0x0102_0000 - 64) as *mut Answer;

enum System {
    Exit,
    Take,
    Pay,
    Balance,
    Holds,
    Emit,
    AssetOf,
}

#[inline(always)]
fn system(number: System, a: u64, b: u64, c: u64) -> u64 {
    let answer;
    unsafe { asm!("ecall", inlateout("a0") a => answer, in("a1") b, in("a2") c, in("a7") number as u64, options(nostack)) };
    answer
}

fn result_of(status: u64) -> Result {
    match status {
        ACCEPTED => Ok(()),
        2 => Err(Error::Overdraft),
        3 => Err(Error::Overflow),
        8 => Err(Error::OverLimit),
        _ => Err(Error::Invalid),
    }
}

/// Moves some of an asset from the call's payer to the application, within the call's limit.
pub fn take(asset: u32, account: u32, units: u64) -> Result {
    result_of(system(System::Take, asset.into(), account.into(), units))
}

/// Moves some of what the application holds to any account of that asset that is open.
pub fn pay(asset: u32, account: u32, units: u64) -> Result {
    result_of(system(System::Pay, asset.into(), account.into(), units))
}

/// What an account has of an asset, which is 0 unless that is its own.
pub fn balance_of(asset: u32, account: u32) -> u64 {
    system(System::Balance, asset.into(), account.into(), 0)
}

/// What the application has of an asset.
pub fn holding(asset: u32) -> u64 {
    system(System::Holds, asset.into(), 0, 0)
}

/// An account's asset, or MAX_ASSETS if it is not open.
pub fn asset_of(account: u32) -> u32 {
    system(System::AssetOf, account.into(), 0, 0) as u32
}

/// `take` for dollars.
pub fn debit(account: u32, cents: u64) -> Result {
    take(DOLLARS, account, cents)
}

/// `pay` for dollars.
pub fn credit(account: u32, cents: u64) -> Result {
    pay(DOLLARS, account, cents)
}

/// The cents that an account has.
pub fn balance(account: u32) -> u64 {
    balance_of(DOLLARS, account)
}

/// The cents that the application has.
pub fn holds() -> u64 {
    holding(DOLLARS)
}

/// Records an event. A call that emits more than four faults.
pub fn emit([a, b, c, d]: [u64; 4]) {
    unsafe { asm!("ecall", in("a0") a, in("a1") b, in("a2") c, in("a3") d, in("a7") System::Emit as u64, options(nostack)) };
}

/// Adds a word to the call's result, which holds seven.
pub fn answer(word: u64) -> Result {
    let answer = unsafe { &mut *ANSWER };
    if let Some(place) = answer.words.get_mut(answer.length / 8) {
        (*place, answer.length) = (word, answer.length + 8);
    }
    Ok(())
}

fn exit(status: u64, bytes: *const u8, length: usize) -> ! {
    unsafe { asm!("ecall", in("a0") status, in("a1") bytes, in("a2") length, in("a7") System::Exit as u64, options(noreturn, nostack)) }
}

/// Ends the call at once, undoes it, and tells the caller why, in up to MAX_RESULT bytes.
pub fn reject(why: &'static str) -> ! {
    exit(Error::Invalid as u64, why.as_ptr(), why.len().min(MAX_RESULT))
}

/// A panic undoes the call. Its text is left out, since formatting one would take most of an image.
#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    reject("the application panicked")
}

#[doc(hidden)]
#[inline(always)]
pub unsafe fn run<State>(call: &Call, on_call: fn(&mut State, &Call) -> Result) -> ! {
    const { assert!(size_of::<State>() <= SCRATCH_SIZE, "the state may take 32 MiB") };
    let status = on_call(unsafe { &mut *(SCRATCH as *mut State) }, call).map_or_else(|error| error as u64, |()| ACCEPTED);
    unsafe { exit(status, (&raw const (*ANSWER).words).cast(), (*ANSWER).length) }
}

/// Names the function `fn(&mut State, &Call) -> Result` that each call runs. The state lasts for ever, and lies where `kestrel read`
/// finds it. It starts as zeros, so it must hold only numbers, and arrays and structures of them.
#[macro_export]
macro_rules! entry {
    ($on_call:path) => {
        #[unsafe(no_mangle)]
        #[unsafe(link_section = ".text.start")]
        extern "C" fn _start(call: &$crate::Call) -> ! {
            unsafe { $crate::run(call, $on_call) }
        }
    };
}
