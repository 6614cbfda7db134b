# Parts of an append of over 1 MiB become visible (no bug)

- **Suspected by:** reading, during the fixes of split writes. Each case was then run with 8 MiB appends on real mounts of this version and 0.4.0, and on ext4.

| Case | leasefs | ext4 | Verdict |
|---|---|---|---|
| A handled signal every 3 ms, with and without `O_SYNC` and another node's appends | 100 of 100 calls whole | Not run | No bug. For a signal without a quorum, see [the bug](signal-cuts-append-without-quorum.md) |
| `SIGKILL` during the call | A partial record in 9 of 10 runs | 8 to 10 of 10 | No bug. The kernel sends no further piece, and the call is never acknowledged |
| `fstat` on another node during `O_SYNC` appends | 200 of 226 sizes within a record | 75 of 101 | No bug. Each size is one that the file had on the writer |

The node cannot hold back the pieces of a synchronous call. `EFAULT` can end the call after any of them without a request, and its short count must then be durable.
