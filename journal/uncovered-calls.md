# Why each call is outside the promises

A row of "What the promises do not cover" in `docs/consistency.md` should stay only for one of two reasons:

- **Kernel:** the source of Linux 6.12 shows that no FUSE server can do it.
- **Tried:** two designs were built or run, and failed.

Rows marked **Neither** meet neither condition, and are open work. Designs that were rejected on paper do not count.

## All callers

| Row | Reason | Evidence |
|---|---|---|
| The old size on a node that is fenced or past its validity | Kernel | `generic_copy_file_checks`, `fuse_direct_IO`, `filemap_fault` and `FIONREAD` read `i_size` without a request, and a stopped server sends no notification. The window before the fence is a choice; see [late-subscriptions.md](late-subscriptions.md) |
| Splices from old pages on a paused node | Tried | `filemap_splice_read` revalidates nothing. A [guard process](kernel-caches.md#regular-files) blocked on a locked page, and [setting `O_DIRECT`](subscriptions.md#splices-without-o_direct) changed the caller's descriptor and missed its first splice |
| io_uring at offset -1 | Kernel | `fuse_direct_IO` does not advance `ki_pos`, and `kiocb_done` stores it as the position after the last reply |
| io_uring with `RWF_APPEND` or `RWF_NOAPPEND` | Kernel | `fuse_write_flags` sends only the descriptor's flags and those for syncing. [Placing data by queue entries](caller-evidence.md) appended an overwrite, so the node refuses |
| A queue entry that is reused | Kernel | `io_prep_rw` has copied the entry into kernel memory, and the request lacks the flags |
| Both rows of large io_uring reads across the end | Tried | [`FUSE_ASYNC_DIO`](asynchronous-calls.md#fuse_async_dio) misplaced 17 to 190 of 200 overwrites. [Refusing both possible continuations](review.md#fourth-review-the-changes-for-030) returned wrong data |
| Locks on a directory, FIFO or device | Kernel | `fuse_dir_operations` has no `lock` or `flock`, and `init_special_inode` installs operations that are not FUSE's |
| `fgetxattr` of an ACL through a write-only descriptor | Tried | [Subscribing for all descriptors](subscriptions.md#owners-and-acls) cut a shared log's rate to a quarter. Invalidating before each reply hid a chmod from 398 of 1,000 opens |
| The same through a directory's descriptor | **Neither** | Only the invalidation was tried. Subscriptions for open directories were not |
| `fchmod` and the like after a remote `chown` | **Neither** | `setattr_prepare` checks the kernel's owner before any request, but only with `default_permissions`. One design was tried: subscribing for all descriptors of files |
| A rename below a moved ancestor | **Neither** | `do_renameat2` compares with the result of `lock_rename` before it sends RENAME. But the permission checks precede that, and the node could move the ancestors' dentries there. It is a wrong error, and changes nothing |
| `..` after a move and a removal, by an unreachable path, or under busy locks | **Neither** | `follow_dotdot` sends no request, and `__d_unalias` only tries its locks. One design was [built](kernel-caches.md#-after-another-nodes-move). Failing the permission check would refuse instead, but for every relative path |
| `stat` as a local truncation starts, and `lseek` during it | **Neither** | `FUSE_I_SIZE_UNSTABLE` is set before the request is sent. But in 6.12 `fuse_fillattr` returns the reply's size, and `fuse_file_llseek` waits for the inode's lock. The row comes from Linux 7.3, whose source was not read for this list |
| `F_SETLEASE` | **Neither** | FUSE has no `setlease`, so `kernel_setlease` grants it without a request. A server could still break leases with an `open` of its own, if every `open` asked all nodes that have the file open. Not tried |
| Loads from a mapping on a paused node | Kernel | A load is no system call |
| Loads before a recall has dropped the pages | No violation | The writer's lock, and so its `close`, follows the recall |

Two rows were [fixed](inode-lock-evidence.md): an append beside a starved change of attributes, and one inside a stalled append.

## Callers that the node cannot see

| Item | Reason | Evidence |
|---|---|---|
| Path walks read the store. Renames and removals can take 1.5 s or 7 s. Go programs send a poll request | No violation | These cost only time |
| `RWF_APPEND`, `RWF_NOAPPEND` and offset -1 | Kernel | `fuse_write_flags` again, and outside the PID namespace `pid_nr_ns` gives the request the id 0 |
| The same for 32-bit programs | **Neither** | Their calls are readable. A decoder was not built |
| Repeated data or `EINTR` around short reads | Tried | [Refusing every suspect read](asynchronous-calls.md#hidden-callers) failed ordinary calls, and `FUSE_ASYNC_DIO` misplaced data |
| Spliced pages stay cached | Tried | The row of splices above. The inode's lock covers those pages |
| Another node's append inside one of many small buffers | **Neither** | `fuse_direct_io` does not mark pieces. But the inode's lock would show the end of the call, if every append of such a caller kept the exclusive lock. That would end their shared append mode. Not tried |
| A node that is not root: old sizes and permissions | **Neither** | `open_by_handle_at` needs `CAP_DAC_READ_SEARCH`. The probe of the inode's lock falls back to the file's name. The refresh does not, because it could wait for a directory's lock in a cycle |
| Only root overrides an owner or a sticky directory | Kernel | `fuse_in_header` has no capabilities. The node refuses |
| Two racing renames of a FIFO or socket | **Neither** | `vfs_rename` returns 0 if both lookups found one inode. The second node id that [fixes files](caller-evidence.md#racing-renames-without-a-thread-id) would separate a FIFO's ends. Not tried |
| `link` beside a removal, and creates in a directory that escaped one | **Neither** | `vfs_link` refuses a count of 0, and `vfs_rmdir` sets `S_DEAD`. The retry that avoids both is matched by thread id. No other match was tried. Both are wrong errors |
