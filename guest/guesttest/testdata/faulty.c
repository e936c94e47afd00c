// A guest for tests. Its calls move money, and some of them make it misbehave.
// A call's seed is op | operand << 8, with the ops of faulty.go. CONTRACT is set by the compiler.

#include <stdint.h>

enum kind { END, DEPOSIT, TRANSFER, WITHDRAW, CALL };
enum status { ACCEPTED = 1, OVERDRAFT, OVERFLOW, INVALID };
enum op { GIVE = 1, LOCK, UNLOCK, BEQUEATH, FAULT, SPIN, MINT, REJECT_DEPOSIT, FAULT_BEFORE_CREDIT, FORGET_RECORD, REVOKE_RECORD };

struct message {
	uint32_t kind, allowance, from, to;
	uint64_t amount, seed;
};

struct record {
	uint32_t epoch_and_status, to;
	uint64_t amount;
};

static const volatile struct message *const inbox = (void *)0x40000000;
static volatile uint64_t *const balances = (void *)0x02000000;
static volatile struct record *const outbox = (void *)0x08000000;
static volatile struct record *const first_deposit = outbox + (1 << 21);
static volatile uint8_t *const verdicts = (void *)0x0c000000;

static uint64_t locked, bequest, heir, mischief;

static void fault(void) { __asm__ volatile("ld zero, 0(zero)" ::: "memory"); }

static void write(volatile struct record *r, const volatile struct message *m, enum status status)
{
	r->epoch_and_status = m->seed << 8 | status, r->to = m->to, r->amount = m->amount;
}

static enum status move(volatile uint64_t *from, volatile uint64_t *to, uint64_t amount)
{
	if (*from < amount)
		return OVERDRAFT;
	*from -= amount, *to += amount;
	return ACCEPTED;
}

static enum status deposit(const volatile struct message *m, volatile struct record *r)
{
	enum op op = mischief;
	enum status status = op == REJECT_DEPOSIT ? INVALID : ACCEPTED;
	mischief = 0;
	if (CONTRACT && op != FORGET_RECORD)
		write(r, m, status);
	if (op == FAULT_BEFORE_CREDIT)
		fault();
	if (status == ACCEPTED)
		balances[m->to] += m->amount;
	return status;
}

static enum status call(const volatile struct message *m)
{
	volatile uint64_t *own = &balances[m->from];
	uint64_t operand = m->seed >> 8;
	switch (m->seed & 255) {
	case GIVE:
		return move(own, &balances[operand], m->amount);
	case LOCK:
		return move(own, &locked, m->amount);
	case UNLOCK:
		return move(&locked, own, m->amount);
	case BEQUEATH:
		heir = operand;
		return move(own, &bequest, m->amount);
	case FAULT:
		fault();
		break;
	case SPIN:
		for (;;)
			;
	case MINT:
		*own += m->amount;
		break;
	case REVOKE_RECORD:
		first_deposit->epoch_and_status ^= ACCEPTED ^ INVALID;
		break;
	default:
		mischief = m->seed & 255;
	}
	return ACCEPTED;
}

void epoch(void)
{
	volatile struct record *withdrawals = outbox, *deposits = first_deposit;
	for (uint32_t i = 0; inbox[i].kind != END; i++) {
		const volatile struct message *m = &inbox[i];
		enum status status;
		uint64_t gone = 0;
		if (m->kind == DEPOSIT)
			status = deposit(m, deposits++);
		else if (m->kind == TRANSFER)
			status = move(&balances[m->from], &balances[m->to], m->amount);
		else if (m->kind == WITHDRAW)
			write(withdrawals++, m, status = move(&balances[m->from], &gone, m->amount));
		else
			status = call(m);
		verdicts[i] = status;
	}
	move(&bequest, &balances[heir], bequest);
}

__asm__(".globl _start\n"
	"_start:\n"
#if CONTRACT
	"	slti zero, zero, 1\n"
#endif
	"	li sp, 0x10000000\n"
	"	call epoch\n"
	"	ebreak\n");
