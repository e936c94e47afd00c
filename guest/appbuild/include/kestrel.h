// An application's interface to Kestrel's kernel. The including file defines on_call.
// docs/applications.md is the guide, and package guest/appabi has the layouts and numbers.
// Each name that a raw guest's header lacks begins with kestrel_, so that a source written for that one still compiles.

#ifndef KESTREL_H
#define KESTREL_H

#include <stdint.h>

// A call that returns anything but ACCEPTED is undone whole.
enum status { ACCEPTED = 1, OVERDRAFT, OVERFLOW, INVALID, KESTREL_OVER_LIMIT = 8 };
enum { MAX_ACCOUNTS = 1 << 23, SCRATCH_WORDS = 1 << 22, MAX_DATA = 240, MAX_RESULT = 56 };
enum { KESTREL_DOLLARS, KESTREL_MAX_ASSETS = 512 }; // Other assets have the numbers between.

struct call {
	uint32_t from, allowance; // the caller's account, and the call's fuel
	uint64_t argument;
	uint64_t limit;        // the most that the caller lets this call take, in units of the asset
	uint64_t height, time; // of the call's block; the time is in Unix milliseconds
	uint32_t payer, asset; // the account that the limit is of, and its asset
	uint64_t length;       // The data has so many bytes, and zeros follow.
	union {
		uint8_t bytes[MAX_DATA];
		uint64_t words[MAX_DATA / 8];
	};
	uint32_t payee, payee_asset; // the account that the caller asks to have paid, or else its own, and its asset
};

static enum status on_call(const struct call *call);

// 32 MiB of storage, which is all zeros at first. Global variables last too, but `kestrel read` finds this at offset 0.
static uint64_t *const scratch = (void *)0x06000000;

// The call's result, which answer and reject fill in.
static struct {
	uint64_t length;
	union {
		char bytes[MAX_RESULT];
		uint64_t words[MAX_RESULT / 8];
	};
} *const result = (void *)(0x01020000 - 64);

enum kestrel_system_call { KESTREL_EXIT, KESTREL_TAKE, KESTREL_PAY, KESTREL_BALANCE, KESTREL_HOLDS, KESTREL_EMIT, KESTREL_ASSET_OF };

static inline uint64_t kestrel_system(enum kestrel_system_call number, uint64_t a, uint64_t b, uint64_t c)
{
	register uint64_t a0 __asm__("a0") = a, a1 __asm__("a1") = b, a2 __asm__("a2") = c, a7 __asm__("a7") = number;
	__asm__ volatile("ecall" : "+r"(a0) : "r"(a1), "r"(a2), "r"(a7) : "memory");
	return a0;
}

// kestrel_take moves some of an asset from the call's payer to the application, within the call's limit.
static inline enum status kestrel_take(uint32_t asset, uint32_t account, uint64_t units)
{
	return kestrel_system(KESTREL_TAKE, asset, account, units);
}

// kestrel_pay moves some of what the application holds to any account of that asset that is open.
static inline enum status kestrel_pay(uint32_t asset, uint32_t account, uint64_t units)
{
	return kestrel_system(KESTREL_PAY, asset, account, units);
}

// kestrel_balance_of is what an account has of an asset, and kestrel_holding what the application has.
static inline uint64_t kestrel_balance_of(uint32_t asset, uint32_t account) { return kestrel_system(KESTREL_BALANCE, asset, account, 0); }
static inline uint64_t kestrel_holding(uint32_t asset) { return kestrel_system(KESTREL_HOLDS, asset, 0, 0); }

// kestrel_asset_of is an account's asset, or KESTREL_MAX_ASSETS if it is not open.
static inline uint32_t kestrel_asset_of(uint32_t account) { return kestrel_system(KESTREL_ASSET_OF, account, 0, 0); }

// These four are the same in dollars.
static inline enum status debit(uint32_t account, uint64_t cents) { return kestrel_take(KESTREL_DOLLARS, account, cents); }
static inline enum status credit(uint32_t account, uint64_t cents) { return kestrel_pay(KESTREL_DOLLARS, account, cents); }
static inline uint64_t kestrel_balance(uint32_t account) { return kestrel_balance_of(KESTREL_DOLLARS, account); }
static inline uint64_t kestrel_holds(void) { return kestrel_holding(KESTREL_DOLLARS); }

// kestrel_emit records an event of four words. A call that emits more than four events faults.
static inline void kestrel_emit(uint64_t a, uint64_t b, uint64_t c, uint64_t d)
{
	register uint64_t a0 __asm__("a0") = a, a1 __asm__("a1") = b, a2 __asm__("a2") = c, a3 __asm__("a3") = d;
	register uint64_t a7 __asm__("a7") = KESTREL_EMIT;
	__asm__ volatile("ecall" : : "r"(a0), "r"(a1), "r"(a2), "r"(a3), "r"(a7));
}

// answer adds a word to the call's result, which holds seven.
static inline enum status answer(uint64_t word)
{
	if (result->length + 8 <= MAX_RESULT) {
		result->words[result->length / 8] = word;
		result->length += 8;
	}
	return ACCEPTED;
}

__attribute__((noreturn)) static inline void kestrel_exit(enum status status, const void *bytes, uint64_t length)
{
	kestrel_system(KESTREL_EXIT, status, (uint64_t)bytes, length);
	__builtin_unreachable();
}

__attribute__((noreturn, noinline, unused)) static void kestrel_reject(const char *why)
{
	uint64_t n = 0;
	for (; n < MAX_RESULT && why[n]; n++)
		result->bytes[n] = why[n];
	kestrel_exit(INVALID, result->bytes, n);
}

// reject ends the call at once, undoes it, and tells the caller why, in up to MAX_RESULT bytes.
__attribute__((always_inline)) static inline enum status reject(const char *why)
{
	// The kernel copies a literal for far less fuel than a loop takes. It cannot copy from storage, which lies higher.
	if (__builtin_constant_p(__builtin_strlen(why)) && (uint64_t)why < (uint64_t)result)
		kestrel_exit(INVALID, why, __builtin_strlen(why) < MAX_RESULT ? __builtin_strlen(why) : MAX_RESULT);
	kestrel_reject(why);
}

// Every call starts here.
__attribute__((section(".text.start"), noreturn)) void _start(const struct call *call)
{
	enum status status = on_call(call);
	kestrel_exit(status, result->bytes, result->length);
}

#endif
