// Money is a bigint of cents everywhere. Only people read and write dollars.

// Commas are taken only as formatDollars writes them, with the cents, because in much of the world 1,000 means one.
const AMOUNT = /^\$?(\d+(\.\d\d?)?|\d{1,3}(,\d{3})+\.\d\d)$/;

/** Writes cents as, for example, $1,250.00. */
export function formatDollars(cents: bigint): string {
  if (cents < 0n) return `-${formatDollars(-cents)}`;
  return `$${(cents / 100n).toLocaleString('en-US')}.${String(cents % 100n).padStart(2, '0')}`;
}

/** Reads decimal dollars, such as 25 or 25.50, and returns cents. It never rounds. */
export function parseDollars(text: string): bigint {
  if (!AMOUNT.test(text)) {
    throw new Error(`"${text}" is not an amount; write dollars, with at most two places for cents, such as 25 or 25.50`);
  }
  const [whole, fraction = ''] = text.replace(/[$,]/g, '').split('.');
  const cents = BigInt(whole + fraction.padEnd(2, '0'));
  if (cents >= 2n ** 64n) throw new Error(`${text} is more money than an account can hold`);
  return cents;
}
