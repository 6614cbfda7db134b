# An extension beside a mapped store zeroes another node's synced write

- **Found by:** independent test of extensions beside mapped stores.
- **How it showed:** in a file of 2,000 bytes, one node stored to the first page through a mapping and extended the file with `ftruncate`. Meanwhile other nodes wrote beyond the old end in that page and called `fsync`. Those bytes then read as zeros on all three nodes, without a fault or an error. Side by side, af56c89 lost a write in 10 of 131 rounds, 2b41d12 in 14 of 137, and 0.4.0 in 10 of 117. Another run of af56c89 lost one in 89 of 174. Without the stores, 0 of 51 rounds did, and without the extension, 0 of 40.
- **Cause:** `noteTruncation` in `internal/vfs/kernel_size.go` confirms the new size before the kernel has it, so a fill skips `raiseKernelSize`. The kernel then zeroes the page from its old size, and writeback saves the whole page. A simulated kernel confirms the first step: after an extension from 2,000 to 4,000 bytes, a fill returns 4,000 bytes while the kernel's size is 2,000.
- **Tried:** clearing `confirmed` for an extension too (`newSize != oldSize`). The loss fell from 39 of 146 rounds to 0 of 543, and with a concurrent shrink from 28 of 524 to 1 of 1,643.
- **Why it was reverted:** the node then raises the kernel's size before the reply, so the kernel no longer zeroes what a mapping stored beyond the old end. On one node, without a race: map a page of a 2,000-byte file, store to byte 2,500, and extend the file to 3,000, 4,096 or 9,000 bytes. With the change, that byte was saved and another node read it in all 6 cases without an `msync` before the extension. Without the change, it was zero in all of them.
- **Outcome:** open. `TestFillAfterAnExtensionIsAnsweredUnderTheNewSize` is expected to fail, and shows only the first step of the cause. No test covers the zeroing that the attempt broke. A fix must keep the other node's bytes and still zero the local stores beyond the old end.
