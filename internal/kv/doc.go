// Package kv is the file system's client for a key store with the etcd v3 API.
//
// Reads are linearizable and batched, and each begins after its call. A Committer batches guarded
// operations and always learns whether each one took effect. Requests are retried across timeouts
// and leader changes until their context ends, so without a quorum they block.
//
// A node sends its operations in batches, one at a time on each of six lanes for calls, and of one for background work. Each
// operation is a nested transaction with its own conditions, so a conflict fails only that operation. The batch is conditional on the
// node's lease and on its lane's sequence key, which it advances. After a timeout the node sends the same batch again: at most one
// copy commits, and any other reads back which operations failed.
//
// Lock order: Committer.mutex or readQueue.mutex, then pacer.mutex. The others are leaves.
package kv
