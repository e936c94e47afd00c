// The messages and the service of api/ledger.proto, which are generated into one file for each topic.

export * from './gen/ledger_pb.js';
export * from './gen/ledger_accounts_pb.js';
export * from './gen/ledger_assets_pb.js';
export * from './gen/ledger_chain_pb.js';
export * from './gen/ledger_common_pb.js';
export * from './gen/ledger_epochs_pb.js';
export * from './gen/ledger_feed_pb.js';
export * from './gen/ledger_moves_pb.js';
export * from './gen/ledger_receipts_pb.js';
export * from './gen/ledger_replica_pb.js';
export * from './gen/ledger_withdrawals_pb.js';
