// A second chain for the bridge, in C. It keeps balances as Kestrel does, but
// its calls mine: each tries as many nonces as its allowance pays for, and the
// caller's scratch word keeps the best score that it has ever found. Two
// accounts share each word.
//
// It keeps the promise on which providers pay: debit is the only place where a balance
// falls, by the amount of the account's own message, and it refuses only an overdraft.
//
// The layouts and numbers are those of guest/abi/abi.go.

#include <stdint.h>

enum kind { END, DEPOSIT, TRANSFER, WITHDRAW, CALL };
enum status { ACCEPTED = 1, OVERDRAFT, OVERFLOW, INVALID };
enum { MAX_ACCOUNTS = 1 << 23, SCRATCH_WORDS = 1 << 22, MAX_MESSAGES = 1 << 22 };
enum { BASIC_ALLOWANCE = 128, STATUS_BITS = 8, FIRST_DEPOSIT_RECORD = 1 << 21 };

struct message {
	uint32_t kind, allowance, from, to;
	uint64_t amount, seed;
};

struct record {
	uint32_t epoch_and_status, to;
	uint64_t amount;
};

static const struct message *const inbox = (void *)0x40000000;
static uint64_t *const balances = (void *)0x02000000;
static uint64_t *const scratch = (void *)0x06000000;
static struct record *const outbox = (void *)0x08000000;
static uint8_t *const verdicts = (void *)0x0c000000;

// The seed of a withdrawal or a deposit is its epoch.
static struct record record_of(const struct message *m, enum status status)
{
	return (struct record){m->seed << STATUS_BITS | status, m->to, m->amount};
}

static enum status can_credit(uint32_t account, uint64_t amount)
{
	if (account >= MAX_ACCOUNTS)
		return INVALID;
	return balances[account] + amount < amount ? OVERFLOW : ACCEPTED;
}

static enum status deposit(const struct message *m, struct record *record)
{
	enum status status = can_credit(m->to, m->amount);
	*record = record_of(m, status);
	// The record must come first, so the compiler may not move the credit above it.
	__asm__ volatile("" ::: "memory");
	if (status == ACCEPTED)
		balances[m->to] += m->amount;
	return status;
}

static enum status debit(uint32_t account, uint64_t amount)
{
	if (account >= MAX_ACCOUNTS)
		return INVALID;
	if (balances[account] < amount)
		return OVERDRAFT;
	balances[account] -= amount;
	return ACCEPTED;
}

static enum status transfer(const struct message *m)
{
	enum status status = m->to < MAX_ACCOUNTS ? debit(m->from, m->amount) : INVALID;
	if (status != ACCEPTED)
		return status;
	status = can_credit(m->to, m->amount);
	balances[status == ACCEPTED ? m->to : m->from] += m->amount;
	return status;
}

// The machine has no instruction counter, so a guest must know what its own
// loops cost. One try takes no more steps than this.
enum { TRY_STEPS = 12 };

static enum status mine(const struct message *m)
{
	if (m->from >= MAX_ACCOUNTS || m->allowance < BASIC_ALLOWANCE)
		return INVALID;
	uint64_t best = scratch[m->from % SCRATCH_WORDS];
	for (uint64_t tries = (m->allowance - BASIC_ALLOWANCE) / TRY_STEPS; tries > 0; tries--) {
		uint64_t score = (m->seed + tries) * 0x9e3779b97f4a7c15;
		score = (score ^ score >> 32) * 0xd6e8feb86659fd93;
		score ^= score >> 32;
		if (score > best)
			best = score;
	}
	scratch[m->from % SCRATCH_WORDS] = best;
	return ACCEPTED;
}

void epoch(void)
{
	struct record *record = outbox;
	struct record *deposit_record = outbox + FIRST_DEPOSIT_RECORD;
	for (uint32_t i = 0; i < MAX_MESSAGES && inbox[i].kind != END; i++) {
		const struct message *m = &inbox[i];
		enum status status = INVALID;
		switch (m->kind) {
		case DEPOSIT:
			status = deposit(m, deposit_record++);
			break;
		case TRANSFER:
			status = transfer(m);
			break;
		case WITHDRAW:
			status = debit(m->from, m->amount);
			*record++ = record_of(m, status);
			break;
		case CALL:
			status = mine(m);
			break;
		}
		verdicts[i] = status;
	}
}

// Every epoch starts here, with the registers as the last one left them. The first
// instruction declares contract 1, under which a deposit that is not accepted is refunded.
__asm__(".globl _start\n"
	"_start: slti zero, zero, 1\n"
	"	li sp, 0x10000000\n"
	"	call epoch\n"
	"	ebreak\n");
