# A handled signal cut a large append while the store was down

- **Found by:** a test of signals during large appends, on real mounts. 0.4.0 has it too.
- **How it showed:** the store stopped for 8 s between two pieces of a 4 MiB append. After a signal with a handler, the call returned 2 MiB, and the partial record had no mark. Without the signal it was whole.
- **Cause:** the interrupt ended the later piece's wait with `EINTR`, which the kernel replaces with the count of the earlier pieces.
- **Fix:** a later piece of an append of known length follows an interrupt only once the signal is known to end its thread.
- **Cost:** the handler of a signal runs only after that piece, as it already did for the publication of a synchronous one.
- **Open:** an append of unknown length can still be cut in that way, because the node cannot tell its later piece from the next call, nor a hidden caller's handled signal from a fatal one.
  `TestHandledSignalDoesNotCutAHiddenAppendWithoutAQuorum` shows it on a real mount, and is expected to fail. For io_uring it comes from reading the code.
- **Test:** `TestHandledSignalDoesNotCutAnAppendWithoutAQuorum` fails without the fix.
