Status: fixed.

# One stalled move of a dentry blocked all renames of directories

A model tester stalled a `getdents` on its buffer, and exchanged two subdirectories on another node. Unrelated renames on all nodes then waited until the reader was killed.

The node repeated the exchange, and waited for the parent's lock under the mutex that serialized all its moves. There could also be only one exchange.
An attempt now excludes the others for at most 250 ms, and exchanges of different directories can overlap. That is safe because each move is checked against the store when the kernel asks for it.
A reload still waits for all attempts. An exchange between two parents waits under the kernel's rename mutex, as the same local call would, and so still blocks the mount's other renames between directories.

Test: `TestStalledMoveOfADentryBlocksNoOtherRename`.
