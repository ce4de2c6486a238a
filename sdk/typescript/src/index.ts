// What browser.ts and node.ts both export. Each adds its own `connect`.

export { type Bytes, toBytes, toText } from "./bytes.js";
export {
  Client,
  type IssueOptions,
  type Issued,
  type TradeOptions,
  type TradePart,
} from "./client.js";
export type { Stats } from "./dispatch/dispatcher.js";
export { EdgewardError, type Fate, type Reason } from "./errors.js";
export type { FeedBatch, FeedOptions } from "./feed.js";
export type { Mirrored, Mirrors } from "./mirrors.js";
export { Partition, type ScanOptions } from "./partition.js";
export type { Timer, TimerOptions } from "./timers.js";
export type { ClusterNode, Topology, Zone } from "./topology.js";
export * from "./transaction.js";
export { Transfer, TransferError, type TransferOptions } from "./transfer.js";
export type * from "./types.js";
export type { Snapshot, SnapshotOptions, WatchOptions } from "./watch.js";
