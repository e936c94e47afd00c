// A token that is bought and sold for dollars, at the price of a constant-product pool.
//
// A call has three words: BUY or SELL, how many cents or tokens it gives, and the least
// that it will take for them. Its result is what it got.

#include "kestrel.h"

enum { BUY = 1, SELL };

// The pool starts with every token, and prices them as if it also held FLOOR cents.
// MOST_CENTS keeps each product within 64 bits.
static const uint64_t SUPPLY = 1000000, FLOOR = 1000000, MOST_CENTS = 1ull << 40;
enum { HOLDERS = SCRATCH_WORDS - 2 };

struct pool {
	uint64_t cents, sold;
	uint64_t tokens[HOLDERS]; // An account's are at offset 16 + 8 * its index.
};

// swap rounds down, so the pool never pays out more than it has taken in.
static uint64_t swap(uint64_t given, uint64_t pool_in, uint64_t pool_out)
{
	return given * pool_out / (pool_in + given);
}

static enum status buy(struct pool *p, uint32_t buyer, uint64_t cents, uint64_t least)
{
	if (cents > MOST_CENTS - p->cents)
		return reject("the pool cannot hold so much");
	uint64_t tokens = swap(cents, FLOOR + p->cents, SUPPLY - p->sold);
	if (tokens < least || tokens == 0)
		return reject("the price is too high");
	enum status status = debit(buyer, cents);
	if (status != ACCEPTED)
		return status;
	p->cents += cents, p->sold += tokens, p->tokens[buyer] += tokens;
	return answer(tokens);
}

static enum status sell(struct pool *p, uint32_t seller, uint64_t tokens, uint64_t least)
{
	if (tokens > p->tokens[seller])
		return reject("you have too few tokens");
	uint64_t cents = swap(tokens, SUPPLY - p->sold, FLOOR + p->cents);
	if (cents < least || cents == 0)
		return reject("the price is too low");
	enum status status = credit(seller, cents);
	if (status != ACCEPTED)
		return status;
	p->cents -= cents, p->sold -= tokens, p->tokens[seller] -= tokens;
	return answer(cents);
}

static enum status on_call(const struct call *call)
{
	if (call->length != 24 || (call->words[0] != BUY && call->words[0] != SELL))
		return reject("give 1 to buy or 2 to sell, an amount and a limit");
	if (call->from >= HOLDERS)
		return reject("this account is too new to hold tokens");
	return (call->words[0] == BUY ? buy : sell)((void *)scratch, call->from, call->words[1], call->words[2]);
}
