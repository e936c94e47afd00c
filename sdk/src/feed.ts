// Joining Kestrel's verdicts to the ledger's feed, as a watcher's own Feed does.

import { create, toJsonString } from '@bufbuild/protobuf';

import { formatAddress, parseAddress } from './address.js';
import { flowOf, receivedOf, sentOf, unitsOf } from './asset.js';
import {
  AppCallSchema,
  EventKind,
  EventSchema,
  type Event,
  type FeedResponse,
  type MessageID,
  type Move,
  type StatusResponse,
  type VerdictResponse,
} from './schema.js';

/** How many verdicts are asked for at once. */
const AT_ONCE = 16;

/** The client's watchers will give no verdict, however often they are asked: it has none, or they disagree. Or the wait for one was ended. */
export class NoVerdict extends Error {
  override readonly name = 'NoVerdict';
  /** From `apps.call` and `apps.outcome`: the id of the call, which is saved. */
  id?: string;
}

/** Names a saved move in one history. After a restore, its id, its height, and its message's epoch and number can each be used again. */
export const placeOf = ({ id, saved }: Pick<Move, 'id' | 'saved'>) =>
  `${id} ${saved?.height} ${saved?.time?.seconds}.${saved?.time?.nanos}`;

export const DISAGREE = 'the watchers disagree, so one of them lies';
const REJECTIONS: Record<string, string> = {
  overdraft: 'the account held less than the amount',
  overflow: 'the recipient would hold more than an account can',
  invalid: 'it was not a valid request',
  out_of_fuel: "the application needed more than the call's allowance",
  fault: "the application broke a rule of the kernel's",
  no_room: "the application's storage needed more cells than have been bought for it",
  over_limit: "the application asked for more money than the call's limit",
  unanswered: 'its program stopped before it had answered, which is a fault in that program',
};
const FATES = {
  none: 'No money moved.',
  refunded: "The deposit goes back to its sender's ledger balance when its epoch is paid.",
  lost: "Money has moved all the same, and is not given back: it stays in the escrow, unless a watcher's feed shows it elsewhere. Tell the chain's operator.",
};

const isMessage = (e: Event) => e.move?.message && ![EventKind.SALE, EventKind.PAYOUT, EventKind.REFUND].includes(e.kind);
const unjudged = (e: Event) => isMessage(e) && !e.verdict;

function gist(v: VerdictResponse): { rejection: string; fate: keyof typeof FATES } {
  if (v.accepted) return { rejection: '', fate: 'none' };
  return {
    rejection: Object.hasOwn(REJECTIONS, v.rejection) ? v.rejection : 'invalid',
    fate: v.refunded ? 'refunded' : v.lost ? 'lost' : 'none',
  };
}

/** Throws unless one or more watchers all give the same verdict. The words are its own. */
export function agreedVerdict({ epoch }: MessageID, answers: VerdictResponse[]): VerdictResponse {
  if (new Set(answers.map((a) => JSON.stringify(gist(a)))).size > 1) throw new NoVerdict(DISAGREE);
  const { rejection, fate } = gist(answers[0]!);
  const confirmed = answers.every((a) => a.confirmed);
  const what = rejection ? `Kestrel rejected it: ${REJECTIONS[rejection]}. ${FATES[fate]}` : 'Kestrel accepted it.';
  const standing = confirmed
    ? `Its epoch, ${epoch}, is confirmed.`
    : `That is a watcher's word, and unconfirmed until epoch ${epoch} is confirmed.`;
  const [refunded, lost] = [fate === 'refunded', fate === 'lost'];
  return {
    $typeName: 'kestrel.v1.VerdictResponse',
    accepted: !rejection,
    rejection,
    confirmed,
    refunded,
    lost,
    why: `${what} ${standing}`,
  };
}

/** The index in a cursor that comes after every event of its block. */
export const END_OF_BLOCK = '4294967295';

/** Orders cursors. A height alone stands for the end of its block. */
function position(cursor: string): bigint {
  const [, height, index = END_OF_BLOCK] = /^(\d+)(?:-(\d+)(?:-\d+-\d+)?)?$/.exec(cursor) ?? [];
  if (height === undefined) throw new NoVerdict("a watcher's feed has a malformed cursor");
  return (BigInt(height) << 32n) + BigInt(index);
}

const textOf = (call: Event['appCall']) => call && toJsonString(AppCallSchema, call);

/** Gives the cursor of an adjustment, which each watcher has told. */
function agreedCursors(copies: Event[]): { cursor: string; resume: string } {
  const [cursor = '', ...others] = new Set(copies.map((e) => e.resume));
  if (others.length > 0) throw new NoVerdict(DISAGREE);
  return { cursor, resume: cursor };
}

/**
 * Has the ledger's page and the watchers', if they had no cursor, all begin at the highest floor, since replicas prune at different
 * moments. No watcher's word drops a block of the ledger's memory, or any if nothing has been pruned.
 */
export async function shareFloor(feed: FeedResponse, pages: FeedResponse[], status: () => Promise<StatusResponse>) {
  const highest = pages.reduce((floor, page) => (page.floor > floor ? page.floor : floor), feed.floor);
  if (highest > feed.floor && feed.floor > 1n) {
    const { height, referenceBlocks } = await status();
    if (highest + referenceBlocks <= height + 1n) feed.floor = highest;
  }
  for (const page of [feed, ...pages]) page.events = page.events.filter((e) => position(e.cursor) >> 32n >= feed.floor);
  const below = String(feed.floor - 1n);
  // A page that ends before the others begin must not give a cursor from which they cannot go on.
  for (const page of [feed, ...pages]) if (feed.floor > 1n && position(page.cursor) < position(below)) page.cursor = below;
}

/**
 * Puts into a page of the ledger's feed what a custom guest did, given each watcher's answer to the same query.
 * It throws unless they agree, and cuts the page short where the shortest of theirs ends.
 */
export function addChanges(feed: FeedResponse, query: { cursor: string; newestFirst?: boolean }, pages: FeedResponse[]): FeedResponse {
  const order = (a: { cursor: string }, b: { cursor: string }) =>
    Number(position(a.cursor) - position(b.cursor)) * (query.newestFirst ? -1 : 1);
  const end = [feed, ...pages].sort(order)[0]!;
  const more = feed.more || end !== feed;
  if (more && query.cursor && order(end, query) <= 0) throw new Error("a watcher's feed does not go on");
  const within = (e: Event) => order(e, end) <= 0 && (!query.cursor || order(e, query) > 0);
  const told = pages.map((page) => page.events.filter((e) => within(e) && (isMessage(e) || e.kind === EventKind.ADJUSTMENT)));
  const sums = told.map((events) => events.map((e) => [position(e.cursor), e.kind, receivedOf(e), sentOf(e), textOf(e.appCall)]).join(' '));
  if (new Set(sums).size > 1) throw new NoVerdict(DISAGREE);
  const events = feed.events.filter(within).map((e) => {
    if (!isMessage(e)) return e;
    const theirs = told.flatMap((list) => list.find((other) => order(other, e) === 0) ?? []);
    if (theirs.length < pages.length || theirs.some((other) => !other.verdict))
      throw new Error(`the watchers give no verdict at ${e.cursor}`);
    const verdicts = theirs.map((other) => other.verdict!);
    return {
      ...e,
      verdict: e.verdict ?? agreedVerdict(e.move!.message!, verdicts),
      ...flowOf(feed.asset, receivedOf(theirs[0]!), sentOf(theirs[0]!)),
      appCall: theirs[0]!.appCall,
    };
  });
  for (const [i, first] of told[0]!.entries()) {
    const [{ kind, at, appCall }, { asset }] = [first, feed];
    if (kind !== EventKind.ADJUSTMENT) continue;
    const flow = flowOf(asset, receivedOf(first), sentOf(first));
    events.push(create(EventSchema, { kind, ...agreedCursors(told.map((list) => list[i]!)), at, asset, ...flow, appCall }));
  }
  return { ...feed, events: events.sort(order), cursor: end.cursor, more };
}

/** Oldest first, it cuts the feed short before the first event that it cannot judge, and throws if nothing is left. */
export async function judge(
  feed: FeedResponse,
  { key = '', newestFirst }: { key?: string; newestFirst?: boolean },
  verdictOn: (move: Move) => Promise<VerdictResponse>,
): Promise<FeedResponse> {
  for (const waiting = feed.events.filter(unjudged); waiting.length > 0;) {
    const batch = waiting.splice(0, AT_ONCE);
    const answers = await Promise.allSettled(batch.map(async (e) => count(e, key.toLowerCase(), await verdictOn(e.move!))));
    const failure = answers.find((answer) => answer.status === 'rejected');
    if (!failure || newestFirst) continue;
    const events = feed.events.slice(0, feed.events.findIndex(unjudged));
    if (events.length === 0) throw failure.reason;
    const { cursor, resume } = events.at(-1)!;
    return { ...feed, events, cursor: resume || cursor, resume, more: true };
  }
  return feed;
}

/**
 * Says what an event of an address's feed has brought it from someone else, which is what to credit a customer.
 * That leaves out the address's own money as it comes back, and a provider's repayment, which carries the seller's tag.
 * Name your other deposit addresses as `own`, so that what you sweep from them is not credited again.
 * It is in cents, and so is 0n for an event of another asset.
 */
export function creditOf(event: Event, address: string, own: string[] = []): bigint {
  return event.asset ? 0n : creditUnitsOf(event, address, own);
}

/** Is `creditOf` for the feed of any asset, in the units of that. */
export function creditUnitsOf(event: Event, address: string, own: string[] = []): bigint {
  const [{ kind, move }, received, me] = [event, receivedOf(event), formatAddress(parseAddress(address))];
  if (kind === EventKind.ADJUSTMENT) return event.appCall?.ownCall ? 0n : received;
  if (move?.to !== me || [me, ...own].some((mine) => mine.toLowerCase() === move.sender)) return 0n;
  return kind === EventKind.PAYOUT && move.withdrawal?.sale ? 0n : received;
}

// count gives an event its verdict, and counts what that moved within Kestrel.
function count(e: Event, account: string, verdict: VerdictResponse) {
  e.verdict = verdict;
  if (!verdict.accepted) return;
  const [{ sender, to }, units] = [e.move!, unitsOf(e.move!)];
  const receives = to === account && (e.kind === EventKind.TRANSFER || e.kind === EventKind.DEPOSIT);
  const sends = sender === account && (e.kind === EventKind.TRANSFER || e.kind === EventKind.WITHDRAWAL);
  Object.assign(e, flowOf(e.asset, receives ? units : receivedOf(e), sends ? units : sentOf(e)));
}
