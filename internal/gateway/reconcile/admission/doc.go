// Package admission owns the back-pressure on saves: it measures the export backlog of one gateway,
// and makes a save wait while its export would be late.
//
// Each size class of files has its own workers and backlog, so that large exports do not delay small ones. A save
// waits, in FIFO order, while the backlog of its class exceeds both a fixed allowance and what the class has exported
// in the last drainTime. It also waits while an export has been queued for maxQueueTime. Stuck keys do not count.
//
// Once the store answers over maxRefusedShare of the exports and moves with SlowDown, the gateway paces them below the
// longest prefix that the refused keys share, except in top-level prefixes without a refusal. It lowers the rate by
// decreaseFactor, to no less than minRate, and raises it until the store refuses again. Saves go before moves, and
// other prefixes keep their speed.
package admission
