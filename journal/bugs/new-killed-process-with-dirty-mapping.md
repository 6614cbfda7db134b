# A killed process with dirty mapped pages does not exit without a quorum (open)

- **Found by:** independent test of killed callers. 0.4.0 behaves the same.
- **How it showed:** a process stored a byte to a shared mapping, all replicas were paused, and it got `SIGKILL`. It had not exited after 40 s, and did once the quorum returned. No data was lost.
- **Cause:** it waits in `folio_wait_bit_common`. By inference, its exit waits for the kernel's writeback, whose `WRITE` blocks without a quorum and has no caller to abandon.
- **Fix:** none was tried. Failing that `WRITE` would lose the stores. `docs/consistency.md` promised an exit within 3 s, and now names the exception.
- **Test:** `TestKilledProcessWithDirtyMappedPagesExits`, expected to fail. It showed the bug in 10 of 10 runs.
