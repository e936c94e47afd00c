// The TypeScript client of the Kestrel bridge. Start with Client, and see README.md.

export { ESCROW, formatAddress, parseAddress } from './address.js';
export { gatherAlarms, type Alarm, type Alarms, type AlarmSources } from './alarms.js';
export { formatAmount, formatDollars, parseAmount, parseDollars, plainAmount, type Denominated } from './amount.js';
export { allowanceAfter, dataOf, wordsOf, type Applications, type Outcome, type PlannedCall } from './applications.js';
export { arrivedOf, heldOf, plainKind, receivedOf, sentOf, sumOf, unitsOf, type Sum } from './asset.js';
export { MAX_BATCH } from './batch.js';
export { accountFeeLimit, chooseTip, DEFAULT_MAX_TIP, goingRate, limitAccountFee, unsoldRates, type Market } from './bid.js';
export {
  Client,
  Refusal,
  type ClientOptions,
  type PrepareOptions,
  type Saved,
  type SellOptions,
  type SendOptions,
  type Sold,
} from './client.js';
export { GatewayError, OtherChain, Pruned, Restored, Undecided, type CallOptions } from './failover.js';
export { Unsold, type Terms } from './fast.js';
export { creditOf, creditUnitsOf, NoVerdict } from './feed.js';
export type { AwaitOptions } from './await.js';
export { followFeed, type FollowOptions } from './follow.js';
export { UndoneError, UnplacedError } from './history.js';
export { roomPrice } from './kernel.js';
export { Key, type Signer } from './key.js';
export { hashReference, Order, parseTag, type Conditions, type Move, type OrderFields, type Signed } from './move.js';
export { checkPayout, payout, type PayoutOptions, type PayoutResult, type PayoutRow } from './payout.js';
export { verifyQuote } from './quote.js';
export {
  BadReceipt,
  formatReceipt,
  gatherReceipt,
  parseReceipt,
  Unproven,
  verifyReceipt,
  verifyReceiptAgainst,
  type ReceiptSources,
  type ReceiptSubject,
} from './receipt.js';

export * from './schema.js';
export * from './gen/provider_pb.js';
export * from './gen/watcher_pb.js';
