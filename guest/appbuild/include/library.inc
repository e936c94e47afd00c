// The functions of string.h, which are compiled with every application. They move whole words where they can,
// since a word costs as much fuel as a byte. They are weak, so an application may define its own.

#include <stdint.h>
#include <string.h>

#define LIBRARY __attribute__((weak))

typedef uint64_t __attribute__((may_alias)) word;

LIBRARY void *memset(void *to, int byte, size_t n)
{
	uint8_t *p = to, *end = p + n;
	while (p < end && (uintptr_t)p % 8)
		*p++ = byte;
	for (; p + 8 <= end; p += 8)
		*(word *)p = (uint8_t)byte * 0x0101010101010101;
	while (p < end)
		*p++ = byte;
	return to;
}

LIBRARY void *memmove(void *to, const void *from, size_t n)
{
	uint8_t *p = to, *end = p + n;
	const uint8_t *q = from;
	if ((uintptr_t)p - (uintptr_t)q < n) {
		// The source's end would be overwritten before it is read, so go backward.
		if (((uintptr_t)p | (uintptr_t)q | n) % 8 == 0)
			for (; n; n -= 8)
				*(word *)(p + n - 8) = *(const word *)(q + n - 8);
		while (n--)
			p[n] = q[n];
		return to;
	}
	if (((uintptr_t)p | (uintptr_t)q) % 8 == 0)
		for (; p + 8 <= end; p += 8, q += 8)
			*(word *)p = *(const word *)q;
	while (p < end)
		*p++ = *q++;
	return to;
}

void *memcpy(void *restrict to, const void *restrict from, size_t n) __attribute__((weak, alias("memmove")));

LIBRARY int memcmp(const void *a, const void *b, size_t n)
{
	for (const uint8_t *p = a, *q = b; n--; p++, q++)
		if (*p != *q)
			return *p - *q;
	return 0;
}

LIBRARY size_t strlen(const char *text)
{
	const char *end = text;
	while (*end)
		end++;
	return end - text;
}

LIBRARY int strcmp(const char *a, const char *b)
{
	while (*a && *a == *b)
		a++, b++;
	return (uint8_t)*a - (uint8_t)*b;
}
