// What a majority of the replicas has signed. Package receipt, and client/receipt.go, are the originals.

import { fromJsonString, toJsonString, type MessageInitShape } from '@bufbuild/protobuf';
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, concatBytes, utf8ToBytes } from '@noble/hashes/utils.js';

import { parseAddress } from './address.js';
import { plainAmount } from './amount.js';
import { plainKind } from './asset.js';
import { hash, hashText, uint } from './bytes.js';
import { Failover, naming, type CallOptions } from './failover.js';
import { SignedReceiptSchema } from './schema.js';
import type { AttestRequestSchema, Certificate, SignedReceipt } from './schema.js';
import { verify } from './key.js';
import { standingOf } from './lineage.js';
import type { Order } from './move.js';

const BALANCES = 0x0200_0000;
const MAX_ACCOUNTS = 1 << 23;
const MEMORY_HEIGHT = 23;

/** A receipt does not hold. */
export class BadReceipt extends Error {
  override readonly name = 'BadReceipt';
  constructor(
    readonly reason:
      'malformed' | 'other-chain' | 'certificate' | 'signature' | 'too-few' | 'replaced' | 'proof' | 'restored' | 'cannot-tell',
  ) {
    super(`the receipt is refused: ${reason}`);
  }
}

/** Writes the JSON that `kestrel verify` reads. */
export const formatReceipt = (receipt: SignedReceipt) => toJsonString(SignedReceiptSchema, receipt, { prettySpaces: 2 });

/** Reads a receipt's JSON. It refuses a field that is unknown or given twice, since a reader might take that to be signed. */
export function parseReceipt(text: string): SignedReceipt {
  const strings = (json: string) => json.match(/"(?:[^"\\]|\\.)*"/g)?.length;
  try {
    // JSON.parse keeps only the last of two equal names, so writing it again shows whether any was dropped.
    if (strings(JSON.stringify(JSON.parse(text))) === strings(text)) return fromJsonString(SignedReceiptSchema, text);
  } catch {
    // It is malformed in some other way.
  }
  throw new BadReceipt('malformed');
}

function holds(check: () => boolean): boolean {
  try {
    return check();
  } catch {
    return false; // A field is malformed.
  }
}

const certified = (c: Certificate) =>
  concatBytes(
    utf8ToBytes('kestrel replica\0'),
    uint(1, BigInt(c.replicas)),
    uint(1, BigInt(c.replica)),
    uint(4, BigInt(c.generation)),
    parseAddress(c.key),
  );
/** Every receipt of a chain has the same few certificates, and checking them is half of its cost. */
const checked = new Set<string>();
const MOST_CHECKED = 256;

function isIssued(c: Certificate, authority: string): boolean {
  const name = `${authority} ${bytesToHex(certified(c))} ${bytesToHex(c.signature)}`;
  if (!checked.has(name) && !verify(c.signature, certified(c), authority)) return false;
  if (checked.size === MOST_CHECKED) checked.clear();
  checked.add(name);
  return true;
}

const keyOf = (c: Certificate) => bytesToHex(parseAddress(c.key));
const replaces = (c: Certificate, old: Certificate) =>
  c.replica === old.replica && (c.generation === old.generation ? keyOf(c) > keyOf(old) : c.generation > old.generation);

function provesBalance({ statement, proof }: SignedReceipt): boolean {
  const account = Number(statement.index);
  if (!(account < MAX_ACCOUNTS) || proof?.path.length !== MEMORY_HEIGHT + 1) return false;
  const [address, chunk] = [BALANCES + 8 * account, hash(proof.chunk)];
  const at = (1 << MEMORY_HEIGHT) | (address >> 5); // The memory is to the right of the registers.
  const root = proof.path.reduce(
    (node, sibling, height) => sha256((at >> height) & 1 ? concatBytes(hash(sibling), node) : concatBytes(node, hash(sibling))),
    chunk,
  );
  const units = new DataView(chunk.buffer, chunk.byteOffset).getBigUint64(address % 32, true);
  if (bytesToHex(root) !== statement.state) return false;
  if (statement.fact === plainKind(statement.fact)) return plainAmount(units) === statement.dollars;
  return (
    plainAmount(units, { id: hashText(statement.asset!), symbol: statement.symbol!, decimals: Number(statement.decimals) }) ===
    statement.amount
  );
}

/**
 * Returns the receipt's statement if a majority of the chain's replicas has signed it, and otherwise throws a BadReceipt. It needs
 * no network. A key does not count if the receipt's roster knows its successor, or if one of the `newer` certificates is that.
 */
export function verifyReceipt(receipt: SignedReceipt, chain: string, newer: Certificate[] = []): Record<string, string> {
  const { statement, signatures, roster, manifest, proof } = receipt;
  chain = hashText(chain);
  if (bytesToHex(sha256(utf8ToBytes(manifest))) !== chain || statement.chain !== chain) throw new BadReceipt('other-chain');
  const { authority } = JSON.parse(manifest);
  const certificates = [...signatures.map((s) => s.signer!), ...roster, ...newer];
  if (!certificates.every((c) => holds(() => isIssued(c, authority)))) throw new BadReceipt('certificate');

  const texts = Object.keys(statement)
    .sort()
    .flatMap((name) => [utf8ToBytes(name), utf8ToBytes(statement[name]!)]);
  const message = concatBytes(utf8ToBytes('kestrel receipt\0'), ...texts.flatMap((text) => [uint(4, BigInt(text.length)), text]));
  if (!signatures.every((s) => holds(() => verify(s.signature, message, s.signer!.key)))) throw new BadReceipt('signature');
  if ((plainKind(statement.fact) === 'balance' || proof) && !holds(() => provesBalance(receipt))) throw new BadReceipt('proof');

  const counted = signatures.map((s) => s.signer!).filter((signer) => !certificates.some((c) => replaces(c, signer)));
  if (new Set(counted.map(keyOf)).size > Math.max(0, ...certificates.map((c) => c.replicas)) / 2) return statement;
  throw new BadReceipt(counted.length < signatures.length ? 'replaced' : 'too-few');
}

const eraOf = ({ statement }: SignedReceipt) => BigInt(statement.era ?? 0);

/**
 * Is `verifyReceipt` in the light of any recent receipt of the chain. The keys that this knows to be replaced do not
 * count. The reason is `restored` if the ledger has been restored in between, so that the statement may no longer be true.
 * It is `cannot-tell` if the two do not say enough to decide that, as when the recent one is of an earlier release.
 */
export function verifyReceiptAgainst(receipt: SignedReceipt, chain: string, recent: SignedReceipt): Record<string, string> {
  verifyReceipt(recent, chain);
  const statement = verifyReceipt(receipt, chain, [...recent.roster, ...recent.signatures.map((s) => s.signer!)]);
  const standing = standingOf(statement, recent.statement);
  if (standing !== 'stands') throw new BadReceipt(standing === 'lost' ? 'restored' : 'cannot-tell');
  return statement;
}

/** One of `replicas` must be within reach. */
export interface ReceiptSources {
  replicas: string[];
  chain: string;
  fetch?: typeof globalThis.fetch;
}

/** Only an order can show that a move has expired. An account's receipt proves its confirmed balance in Kestrel, in dollars or in the `asset` with an id. */
export type ReceiptSubject = { id: string } | { order: Order } | { account: string; asset?: string };

function question(subject: ReceiptSubject): [MessageInitShape<typeof AttestRequestSchema>, want: Record<string, string | undefined>] {
  if ('order' in subject) return [{ about: { case: 'envelope', value: subject.order.unsigned() } }, { id: subject.order.id }];
  if ('id' in subject) return [{ about: { case: 'id', value: hashText(subject.id) } }, { id: hashText(subject.id) }];
  parseAddress(subject.account);
  const asset = subject.asset === undefined ? undefined : hashText(subject.asset);
  return [
    { about: { case: 'account', value: subject.account }, asset },
    { account: subject.account.toLowerCase(), asset },
  ];
}

/** A replica's answer came with no receipt that holds. It may be forged, so send the same order again, and make no other. */
export class Unproven extends Error {
  override readonly name = 'Unproven';
}

/** Has a replica gather a majority's signatures of one statement. The result has passed `verifyReceipt`. */
export async function gatherReceipt(sources: ReceiptSources, subject: ReceiptSubject, options: CallOptions = {}): Promise<SignedReceipt> {
  const chain = hashText(sources.chain);
  const fetch = naming(() => chain, sources.fetch);
  return gatherFrom(new Failover(sources.replicas, fetch), sources.replicas.length, chain, subject, options);
}

/** Gives up after so many receipts that are false. */
export async function gatherFrom(replicas: Failover, tries: number, chain: string, subject: ReceiptSubject, options: CallOptions) {
  const [request, want] = question(subject);
  const isWanted = (statement: Record<string, string>) => Object.entries(want).every(([name, value]) => statement[name] === value);
  const result = await replicas.retry(async (replica, options) => {
    const { era } = await replica.status({}, options);
    const { receipt, height } = await replica.attest({ about: request.about, asset: request.asset, majority: true }, options);
    if (!receipt) return new Unproven(`the replicas have nothing to sign as of block ${height}`);
    if (holds(() => isWanted(verifyReceipt(receipt, chain)) && eraOf(receipt) >= era)) return receipt;
    const failure = new Unproven('no majority of the replicas has signed for that');
    if (--tries > 0) throw failure;
    return failure;
  }, options);
  if (result instanceof Unproven) throw result;
  return result;
}
