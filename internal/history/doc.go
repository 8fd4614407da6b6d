// Package history records what clients sent and got back, and checks the
// record against the promises of docs/guarantees.md. It imports no logic of the
// system that it checks.
//
// # Model
//
// An image is written by a succession of attachments, numbered by Epoch. Each
// numbers its own writes, so a WriteID orders all writes of an image, and every
// sector carries the identity of the write that produced it. An attachment never
// has two overlapping writes in flight, so on one sector that order is the order
// in which the writes must take effect.
//
// A full log would grow by gigabytes a minute. A Recorder instead keeps, for
// each granule (the smallest unit of I/O of a workload), the last write that
// was issued, acknowledged and saved. That is all a check needs, because a
// sector proves by itself that its write was sent to its offset.
//
// A read of data that the attachment wrote itself is checked at once. Anything
// else is appended to the Journal as an observation, because the attachments
// that it depends on may be running, paused or dead on another machine. CheckJournals
// later replays each image's attachments in epoch order and judges those.
//
// A Journal lives in memory that the caller provides. If that memory is shared
// with a supervising process, the record survives SIGKILL of the recording one.
package history
