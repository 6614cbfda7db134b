Status: built. `vfs` composes 19 new packages with private state. It still knows the kernel's calls, and revisions are opaque only above `txn`.

# The packages of vfs

## Problem

A design review of 0.5.0 counted 322 methods on `vfs.session`, and 48 fields with 16 mutexes on `vfs.inode`, of which the lock order named four.
Any file could change any field. Records were committed in two unrelated places, and a plain `int64` revision was compared in most files,
which stands in the way of several Raft groups.

## Options

| Option | Result |
|---|---|
| Divide `session` among several receivers in one package | Rejected on paper. Each would still reach every field |
| Move methods to packages, and export the fields of `session` and `inode` | Rejected on paper, for the same reason |
| A table generic in the per-inode state | Not built. The type parameter would appear in every package above it |
| A map from inode to state in each package | Used only for slow paths: ticket waits and compactions. Elsewhere it would add a lookup and a mutex to each request |
| **One allocation with a private part for each package, and callbacks for what lies above** | Chosen |

The package comment of `internal/vfs` lists the layers and the whole lock order. depguard has an allow list for each layer.

| Without tests | Before | After |
|---|---|---|
| Lines of `internal/vfs` itself | 15,354 | 5,796 |
| Methods of `session` | 297 | 69 |

With all subpackages, the tree grew from 18,155 to 21,201 lines, mostly for interfaces, constructors and imports.

## What the boundaries cost

- Two layers call upwards often. `txn.Files` has 8 methods, because an edit first publishes the file's buffer, and its commit carries the
  subscriptions. `kernelcopy` has 14 callbacks, because it reads sizes and handles under its own waits.
- A rename or link allocates its `Publication` and its call state. The speed was not measured before and after.
- The pin and the advisory ranges have their own mutexes now, under that of the handles.

## What remains

- `vfs` still has the kernel's concepts where they order a call: split writes, the fill and writeback of pages, and lost locks. 39 of its 59 files
  mention the kernel. Those calls are sequences over handles, locks and buffers, so a move would export the fields of `Handle` and `inode`.
  `kernelcopy.Table` has taken the 16 methods that only forwarded, and the limit on readahead. Only `kernelcopy` and `completeness` know SQLite's files.
- `txn.Revision` is what commits return. `metacache`, `meta.Inode` and `kv` keep `int64`, and compare revisions of different inodes: a children lock
  with its children, and a hold with a lease. `advanceClockPastEntries` adds a margin to a revision. Shards must keep those valid.
- Package `reclaim` rewrites and deletes orphans without `txn`, and `metacache` commits the keys of shared locks itself.
- The system calls of `fusefs` on its own mount have no package yet.

A search for nested lock calls within each package found omissions in six stated orders, and no cycle. It follows neither interfaces nor callbacks.

## Wrong guess

The first plan kept the write path in `vfs`, because so many calls use the buffer. Its lifecycle turned out to need only two
callbacks and four questions about handles, so it became `filedata`. Callers still get the `writeback.Buffer` itself under the inode's mutex.
