// A guest for the outside check. It moves money as Kestrel does, but stores no verdict and no result,
// so whatever a watcher finds in those tables is an earlier guest's. docs/machine.md has the layouts.

#include <stdint.h>

enum { ACCEPTED = 1, OVERDRAFT, OVERFLOW, INVALID };
enum { END, DEPOSIT, TRANSFER, WITHDRAW };
enum { ACCOUNTS = 1 << 23, MESSAGES = 1 << 22 };

struct message {
	uint32_t kind, allowance, from, to;
	uint64_t amount, epoch;
};

struct record {
	uint32_t epoch_and_status, to;
	uint64_t amount;
};

static volatile uint64_t *const balances = (void *)0x02000000;

static int can_credit(const struct message *m)
{
	return m->to >= ACCOUNTS ? INVALID : balances[m->to] + m->amount < m->amount ? OVERFLOW : ACCEPTED;
}

static int debit(const struct message *m)
{
	if (m->from >= ACCOUNTS)
		return INVALID;
	if (balances[m->from] < m->amount)
		return OVERDRAFT;
	balances[m->from] -= m->amount;
	return ACCEPTED;
}

static int write_record(volatile struct record *r, const struct message *m, int status)
{
	r->epoch_and_status = m->epoch << 8 | status, r->to = m->to, r->amount = m->amount;
	return status;
}

void epoch(void)
{
	const struct message *inbox = (void *)0x40000000;
	struct record *withdrawals = (void *)0x08000000, *deposits = withdrawals + MESSAGES / 2;
	for (const struct message *m = inbox; m < inbox + MESSAGES && m->kind != END; m++) {
		if (m->kind == DEPOSIT && write_record(deposits++, m, can_credit(m)) == ACCEPTED)
			balances[m->to] += m->amount;
		else if (m->kind == TRANSFER && m->to < ACCOUNTS && debit(m) == ACCEPTED)
			balances[can_credit(m) == ACCEPTED ? m->to : m->from] += m->amount;
		else if (m->kind == WITHDRAW)
			write_record(withdrawals++, m, debit(m));
		// Watchers look when the next message is read, so all must be stored by then.
		__asm__ volatile("" ::: "memory");
	}
}

__asm__(".text\n"
	".globl _start\n"
	"_start: slti zero, zero, 1\n"
	"	li sp, 0x10000000\n"
	"	call epoch\n"
	"	ebreak\n");
