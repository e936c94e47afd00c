// All of a guest but its application. It handles deposits, transfers and withdrawals
// as Kestrel does, and hands each call to on_call, which the including file defines.
// docs/raw-guests.md is the guide, and guest/abi/abi.go has the layouts and numbers.

#include <stdint.h>

// The machine has no instruction counter. A call with a lower allowance than this
// never reaches on_call, so define it first if yours can take more steps.
#ifndef CALL_STEPS
#define CALL_STEPS 2000
#endif

enum status { ACCEPTED = 1, OVERDRAFT, OVERFLOW, INVALID };
enum { MAX_ACCOUNTS = 1 << 23, SCRATCH_WORDS = 1 << 22, MAX_DATA = 240, MAX_RESULT = 56 };

struct call {
	uint32_t from, allowance;
	uint64_t argument, seed;
	uint64_t length; // The data has so many bytes. What lies beyond is left from other calls.
	union {
		uint8_t bytes[MAX_DATA];
		uint64_t words[MAX_DATA / 8];
	};
};

// on_call may debit only the caller, and credit only what calls have debited.
static enum status on_call(const struct call *call);

// This states that the guest takes no data for a call, as kestrel_epoch sees to. So `kestrel init` and `kestrel amend` let its calls have data.
// On a trial, `kestrel amend` also takes a guest with the same source file's name for the application's next version.
static const char kestrel_source[] __attribute__((used)) = "kestrel source:" __BASE_FILE__;

// The application's state, which is all zeros at first. Unlike a global variable it can outlast a new version, and `kestrel read` shows it.
static uint64_t *const scratch = (void *)0x06000000;

static uint64_t *const balances = (void *)0x02000000;

static struct {
	uint64_t length;
	union {
		char bytes[MAX_RESULT];
		uint64_t words[MAX_RESULT / 8];
	};
} *const result = (void *)0x0c400000;

// answer adds a word to the call's result, which holds seven.
static inline enum status answer(uint64_t word)
{
	if (result->length + 8 <= MAX_RESULT) {
		result->words[result->length / 8] = word;
		result->length += 8;
	}
	return ACCEPTED;
}

// reject tells the caller why. It undoes nothing, so check before you store.
static inline enum status reject(const char *why)
{
	uint64_t n = 0;
	for (; n < MAX_RESULT && why[n]; n++)
		result->bytes[n] = why[n];
	result->length = n;
	return INVALID;
}

static inline enum status can_credit(uint32_t account, uint64_t cents)
{
	if (account >= MAX_ACCOUNTS)
		return INVALID;
	return balances[account] + cents < cents ? OVERFLOW : ACCEPTED;
}

static inline enum status credit(uint32_t account, uint64_t cents)
{
	enum status status = can_credit(account, cents);
	if (status == ACCEPTED)
		balances[account] += cents;
	return status;
}

static inline enum status debit(uint32_t account, uint64_t cents)
{
	if (account >= MAX_ACCOUNTS)
		return INVALID;
	if (balances[account] < cents)
		return OVERDRAFT;
	balances[account] -= cents;
	return ACCEPTED;
}

// The rest is no concern of an application's.

enum kestrel_kind { KESTREL_END, KESTREL_DEPOSIT, KESTREL_TRANSFER, KESTREL_WITHDRAW, KESTREL_CALL, KESTREL_DATA };
enum { KESTREL_MESSAGES = 1 << 22, KESTREL_PIECE = 24 };

struct kestrel_message {
	uint32_t kind, allowance;
	union {
		struct {
			uint32_t from, to;
			uint64_t amount, seed;
		};
		uint64_t data[KESTREL_PIECE / 8];
	};
};

struct kestrel_record {
	uint32_t epoch_and_status, to;
	uint64_t amount;
};

// The seed of a withdrawal or a deposit is its epoch.
static struct kestrel_record kestrel_record_of(const struct kestrel_message *m, enum status status)
{
	return (struct kestrel_record){m->seed << 8 | status, m->to, m->amount};
}

static enum status kestrel_deposit(const struct kestrel_message *m, struct kestrel_record *record)
{
	*record = kestrel_record_of(m, can_credit(m->to, m->amount));
	// The record must come first, so the compiler may not move the credit above it.
	__asm__ volatile("" ::: "memory");
	return credit(m->to, m->amount);
}

static enum status kestrel_transfer(const struct kestrel_message *m)
{
	enum status status = m->to < MAX_ACCOUNTS ? debit(m->from, m->amount) : INVALID;
	if (status != ACCEPTED)
		return status;
	status = can_credit(m->to, m->amount);
	balances[status == ACCEPTED ? m->to : m->from] += m->amount;
	return status;
}

static enum status kestrel_data(const struct kestrel_message *m, struct call *call)
{
	uint32_t length = m->kind >> 8;
	if ((uint8_t)m->kind != KESTREL_DATA || length - 1 >= KESTREL_PIECE || call->length + KESTREL_PIECE > MAX_DATA)
		return INVALID;
	volatile uint64_t *into = &call->words[call->length / 8]; // There is no memcpy for the compiler to call.
	into[0] = m->data[0], into[1] = m->data[1], into[2] = m->data[2];
	call->length += length;
	return ACCEPTED;
}

static enum status kestrel_call(const struct kestrel_message *m, struct call *call)
{
	result->length = 0;
	if (m->from >= MAX_ACCOUNTS)
		return INVALID;
	if (m->allowance < CALL_STEPS) {
		// It may have too few steps even for reject.
		static const union {
			char text[16];
			uint64_t words[2];
		} why = {"allowance is low"};
		result->length = 16, result->words[0] = why.words[0], result->words[1] = why.words[1];
		return INVALID;
	}
	call->from = m->from, call->allowance = m->allowance, call->argument = m->amount, call->seed = m->seed;
	return on_call(call);
}

void kestrel_epoch(void)
{
	const struct kestrel_message *inbox = (void *)0x40000000;
	struct kestrel_record *withdrawals = (void *)0x08000000, *deposits = withdrawals + KESTREL_MESSAGES / 2;
	uint8_t *verdicts = (void *)0x0c000000;
	struct call call;
	call.length = 0;
	for (uint32_t i = 0; i < KESTREL_MESSAGES && inbox[i].kind != KESTREL_END; i++) {
		const struct kestrel_message *m = &inbox[i];
		enum status status;
		switch (m->kind) {
		case KESTREL_DEPOSIT:
			status = kestrel_deposit(m, deposits++);
			break;
		case KESTREL_TRANSFER:
			status = kestrel_transfer(m);
			break;
		case KESTREL_WITHDRAW:
			status = debit(m->from, m->amount);
			*withdrawals++ = kestrel_record_of(m, status);
			break;
		case KESTREL_CALL:
			status = kestrel_call(m, &call);
			call.length = 0;
			break;
		default:
			status = kestrel_data(m, &call);
		}
		verdicts[i] = status;
		// Watchers look when the next message is read, so all must be stored by then.
		__asm__ volatile("" ::: "memory");
	}
}

// Every epoch starts here, with the registers as the last one left them. The first
// instruction declares contract 1, under which a deposit that is not accepted is refunded.
__asm__(".text\n"
	".globl _start\n"
	"_start: slti zero, zero, 1\n"
	"	li sp, 0x10000000\n"
	"	call kestrel_epoch\n"
	"	ebreak\n");
