// Package pathcall answers system calls with whole paths, which the library of package preload passes to the node in shared memory.
// One such call replaces a FUSE request or two for each component.
//
// The calls have no effect, so the node may decline any of them at any time, and the library then makes the system call. The node answers
// only what it can answer exactly as the kernel would. It declines every refusal of access, so that error always comes from the kernel.
// Answers come from the same vfs calls as those of the mount, and the library caches nothing.
//
// # Channels
//
// A channel is a memfd that one thread shares with the node, and holds one call at a time. The thread creates it, and submits calls,
// by reading the extended attributes of IsRequest. Those are FUSE requests, so the kernel identifies the thread, and a reload, a kill and
// the node's death need no other mechanism. While one thread makes call after call, the node polls its channel instead.
//
// # Trust
//
// The node trusts nothing in a channel:
//
//   - It reads the thread's credentials from /proc, and accepts only those whose changes it can detect for each call; see caller.
//   - A walk starts only at a directory that the thread had open during one of its FUSE requests, in a mount of the node's namespace.
//   - A channel ends after channelLifetime, and their number is limited for each user.
//
// # Lock order
//
//  1. channel.mutex, which is held during vfs calls.
//  2. Server.mutex and mountTable.mutex, which are leaves.
package pathcall
