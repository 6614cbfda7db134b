Status: built for all supported kernels, with loop devices. Without one, nothing reaches the server.

# sync and syncfs

## Problem

`sync` and `syncfs` returned before the writes to open files were saved (L21). Those use direct I/O, so the kernel has no dirty page to write back.

## Why older kernels send no request

In Linux 6.12.124, `fuse_sync_fs` returns unless `fuse_conn.sync_fs` is set, and only `virtio_fs.c` sets it. The rest of a sync writes back dirty pages and inodes.
An inode becomes dirty only with the writeback cache, which takes the size and times from the server's control. Before 6.16 a sync does not even wait for a page's WRITE, because
the kernel ends the writeback once it has copied the page. So the server has no request to delay.

This was first taken as a proof of impossibility, which was wrong. A review found the step that it omits: `sync_filesystem` and `ksys_sync` end with `sync_blockdev` and `sync_bdevs`,
which write back the dirty pages of the mount's block device and wait for them. On 6.12.124, with a loop device over a FUSE file whose WRITE took 2 s, `syncfs` and `sync` took 2.0 s with a
dirty page and 0.6 ms with a clean one, and `EIO` reached `syncfs`. The proof stands only for a mount without a block device that the node may write:
without loop devices, and where `CONFIG_BLK_DEV_WRITE_MOUNTED` is off (`bdev_may_open`). Debian's kernels have it on.

The one server that is correct there buffers nothing, at a disk write and a commit for each `write`. With the 3.5 ms and 8.6 ms that these took on 48 machines,
a program that writes 4 KiB at a time would reach 0.3 MB/s. A buffer is published within 5 s instead.

## Options

| Option | Result |
|---|---|
| Type `fuseblk` over a loop device | Chosen. In a control run on 7.3, `fuseblk` received `FUSE_SYNCFS` and `fuse` did not. Linux 6.18 added that |
| Before 6.18, the same with a second FUSE connection as the backing file, and a page that is always dirty | Chosen. It needs nothing on the path of a write. The kernel's periodic writeback saves the buffers about every 30 s, which they would be within 5 s anyway |
| Dirtying that page only before a buffered write is acknowledged | Not built. It adds a state to each write, and saves only the periodic request |
| That page on all kernels | Rejected. `FUSE_SYNCFS` needs no second connection, and works without `CONFIG_BLK_DEV_WRITE_MOUNTED` |
| The `INIT` flag `FUSE_HAS_SYNCFS` | Proposed for a later kernel, and not offered by 7.3. It would need no loop device, and should replace this |
| A dirty page that the node keeps in its own mount | Not built. It could work from 6.16 on, but each write would depend on a page fault that the node serves itself |
| Require 6.18 | Rejected: users run 6.6 and 6.12 |

The device is chosen before `INIT`, so the kernel's release decides. Without `/dev/loop-control`, `CAP_MKNOD` or `CAP_SYS_CHROOT`, the node warns and mounts as `fuse`.

The mount table shows the string that the kernel has resolved to the device. `/dev/loop7` there would make `mount -a` miss the entry of fstab, so one thread creates the mount in a
private root in which the disk's name leads to the loop device.

A sync saves outputs, but does not finish them. Otherwise a periodic `sync` would make a crashed job's output look complete.

## Costs

- The type changes to `fuseblk.leasefs`, and each mount takes a loop device, which the kernel frees with it.
- The last unmount sends `DESTROY` and waits for the reply, also with `umount -l`. Two tests that unmounted a paused node hung. `umount -f` aborts first. The request follows the queued RELEASEs, which closes E41 for these mounts.
- An unmount and the last close of the device wait uninterruptibly for the page. So the watchdog aborts the second connection when the node ends, or is silent after `umount -f`.
  The next `syncfs` then gets `EIO`. Later ones, through descriptors that were already open, succeed on those kernels, because no server is left; ext4 also reports a failed writeback only once for each descriptor.
- The first version passed on 7.3 and failed on 6.12, whose loop driver takes the size from the kernel's inode without a GETATTR.
- A machine's `sync` waits for a paused node, and for one that has buffers but no quorum.
