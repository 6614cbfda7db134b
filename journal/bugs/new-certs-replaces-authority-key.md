# `certs --force` replaces the authority's key through a link

- **Found by:** an independent test of the operator's tools.
- **How it showed:** with a link `HOST.key` to `ca.key`, the command succeeded, and every later one failed. 0.4.0 replaced the link instead.
- **Cause:** the command followed the links of both outputs, and compared the results only with each other.
- **Fix:** before it writes, it refuses an output that is the same file as the authority's certificate or key.
- **Test:** `TestCertsKeepsTheAuthorityBehindASymbolicLink`.
