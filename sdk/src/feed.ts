// Joining Kestrel's verdicts to the ledger's feed, as a watcher's own Feed does.

import { EventKind, type Event, type FeedResponse, type MessageID, type VerdictResponse } from './gen/ledger_pb.js';

/** How many verdicts are asked for at once. */
const AT_ONCE = 16;

const unjudged = (e: Event) => e.move?.message && !e.verdict && e.kind !== EventKind.SALE && e.kind !== EventKind.PAYOUT;

/** Oldest first, it cuts the feed short before the first event that it cannot judge, and throws if nothing is left. */
export async function judge(
  feed: FeedResponse,
  { key = '', newestFirst }: { key?: string; newestFirst?: boolean },
  verdictOn: (message: MessageID) => Promise<VerdictResponse>,
): Promise<FeedResponse> {
  for (const waiting = feed.events.filter(unjudged); waiting.length > 0;) {
    const batch = waiting.splice(0, AT_ONCE);
    const answers = await Promise.allSettled(batch.map(async (e) => count(e, key.toLowerCase(), await verdictOn(e.move!.message!))));
    const failure = answers.find((answer) => answer.status === 'rejected');
    if (!failure || newestFirst) continue;
    const events = feed.events.slice(0, feed.events.findIndex(unjudged));
    if (events.length === 0) throw failure.reason;
    return { ...feed, events, cursor: events.at(-1)!.cursor, more: true };
  }
  return feed;
}

// count gives an event its verdict, and counts what that moved within Kestrel.
function count(e: Event, account: string, verdict: VerdictResponse) {
  e.verdict = verdict;
  if (!verdict.accepted) return;
  const { sender, to, amount } = e.move!;
  if (to === account && (e.kind === EventKind.TRANSFER || e.kind === EventKind.DEPOSIT)) e.received = amount;
  if (sender === account && (e.kind === EventKind.TRANSFER || e.kind === EventKind.WITHDRAWAL)) e.sent = amount;
}
