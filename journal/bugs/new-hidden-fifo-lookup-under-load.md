# A hidden caller's call on a renamed FIFO gave ESTALE under load

- **Found by:** CI, in `TestRacingRenamesOfOneFile`.
- **Cause (from reading):** the lookup gets ESTALE if a probe of the directory's lock takes 100 ms. On a loaded machine that can also happen to the kernel's only retry.
- **Fix:** if the file's previous lookup has got ESTALE, the node probes with doubling timeouts for 3.1 s, and stops once any probe has arrived.
- **Tests:** the same test. It has no deterministic reproduction.
- **Cost:** a lost rename of such a file can hold its directory for those 3.1 s.
