// A guest for the outside check. It keeps balances as Kestrel does, with three whims, which judge.py has too:
//
//   - It does not accept a deposit whose amount ends in 3 or 8.
//   - Of a transfer of at least 1,000 cents that is a multiple of 7, one cent goes to whoever got the last deposit.
//   - It stops at a transfer of 666,666 cents.
//
// No balance of the check comes near 2^64, and the ledger names only accounts that exist.

#include <stdint.h>

enum { END, DEPOSIT, TRANSFER, WITHDRAW };
enum { ACCEPTED = 1, OVERDRAFT, INVALID = 4 };

struct message { uint32_t kind, allowance, from, to; uint64_t amount, epoch; };
struct record { uint32_t epoch_and_status, to; uint64_t amount; };

static volatile uint64_t *const balances = (void *)0x02000000;
static volatile uint64_t *const lucky = (void *)0x06000000; // the last deposit's recipient, plus one

void epoch(void)
{
	volatile struct record *withdrawals = (void *)0x08000000, *deposits = withdrawals + (1 << 21);
	volatile uint8_t *verdict = (void *)0x0c000000;
	for (const volatile struct message *m = (void *)0x40000000; m->kind != END; m++) {
		uint32_t kind = m->kind, to = m->to;
		uint64_t amount = m->amount;
		if (kind == TRANSFER && amount == 666666)
			return;
		uint8_t status = kind > WITHDRAW ? INVALID
			: kind == DEPOSIT ? (amount % 5 == 3 ? INVALID : ACCEPTED)
			: balances[m->from] < amount ? OVERDRAFT : ACCEPTED;
		if (kind == DEPOSIT || kind == WITHDRAW) {
			volatile struct record *r = kind == DEPOSIT ? deposits++ : withdrawals++;
			r->to = to;
			r->amount = amount;
			r->epoch_and_status = m->epoch << 8 | status;
		}
		if (status == ACCEPTED) {
			if (kind == DEPOSIT)
				*lucky = to + 1;
			else
				balances[m->from] -= amount;
			if (kind == TRANSFER && amount >= 1000 && amount % 7 == 0 && *lucky) {
				balances[*lucky - 1]++;
				amount--;
			}
			if (kind != WITHDRAW)
				balances[to] += amount;
		}
		*verdict++ = status;
	}
}

// The first instruction declares contract 1.
__asm__(".globl _start\n_start: slti zero, zero, 1\nli sp, 0x10000000\ncall epoch\nebreak\n");
