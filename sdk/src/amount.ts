// Writing and reading amounts. Money is a bigint of an asset's smallest units everywhere, and only people use decimals.
// chain/money.go is the original. Wherever the asset is left out, it is dollars, and the units are cents.

/** What it takes to show an asset's sums. The API's `Denomination` is one. Dollars have no id. */
export interface Denominated {
  id: string;
  symbol: string;
  decimals: number;
}

const WRONG_ASSET = "an asset is given as its denomination, such as (await client.asset('EUR')).denomination; for dollars, leave it out";

/** Gives an asset's id, or '' for dollars. It throws for anything else, which JavaScript lets a caller pass and which must not be taken for dollars. */
export function assetId(asset: Pick<Denominated, 'id'> | undefined): string {
  if (asset === undefined) return '';
  const { id, symbol } = (asset ?? {}) as Partial<Denominated>;
  if (typeof id !== 'string' || (id === '' && symbol && symbol !== 'USD')) throw new TypeError(WRONG_ASSET);
  return id;
}

function placesOf(asset?: Denominated): number {
  if (!assetId(asset)) return 2;
  if (!Number.isInteger(asset!.decimals)) throw new TypeError(WRONG_ASSET);
  return asset!.decimals;
}

/** Writes units as, for example, 1250.00, which people, programs and spreadsheets all read as a number. */
export function plainAmount(units: bigint, asset?: Denominated): string {
  if (units < 0n) return `-${plainAmount(-units, asset)}`;
  const places = placesOf(asset);
  const digits = String(units).padStart(places + 1, '0');
  return places ? `${digits.slice(0, -places)}.${digits.slice(-places)}` : digits;
}

/** Writes units as, for example, $1,250.00 or 1,250.00 EUR. */
export function formatAmount(units: bigint, asset?: Denominated): string {
  if (units < 0n) return `-${formatAmount(-units, asset)}`;
  const text = plainAmount(units, asset).replace(/^\d+/, (whole) => BigInt(whole).toLocaleString('en-US'));
  return asset?.id ? `${text} ${asset.symbol}` : `$${text}`;
}

// Commas are taken only as formatAmount writes them, with a point and every place, because in much of the world 1,000 means one.
const NUMBER = /^(\d+(\.\d+)?|\d{1,3}(,\d{3})+\.\d+)$/;

/** Reads a decimal number, such as 25 or 25.50, and returns units. It never rounds. Only dollars may have a dollar sign. */
export function parseAmount(text: string, asset?: Denominated): bigint {
  const [number, places] = [asset?.id ? text : text.replace(/^\$/, ''), placesOf(asset)];
  const [whole = '', fraction = ''] = number.split('.');
  if (!NUMBER.test(number) || fraction.length > places || (whole.includes(',') && fraction.length < places))
    throw new Error(`"${text}" is not an amount; write ${howToWrite(asset)}`);
  const units = BigInt(whole.replaceAll(',', '') + fraction.padEnd(places, '0'));
  if (units >= 2n ** 64n) throw new Error(`${text} is more money than an account can hold`);
  return units;
}

function howToWrite(asset?: Denominated): string {
  if (!asset?.id) return 'dollars, with at most two places for cents, such as 25 or 25.50';
  if (asset.decimals === 0) return `a whole number of ${asset.symbol}, such as 25`;
  return `a number of ${asset.symbol} with at most ${asset.decimals} places after the point, such as 25 or 25.5`;
}

/** Is `formatAmount` for cents. */
export const formatDollars = (cents: bigint): string => formatAmount(cents);

/** Is `parseAmount` for dollars. */
export const parseDollars = (text: string): bigint => parseAmount(text);
