# E323: any local user could block an NBD mount

- **Found by** a model tester, who compared the code with unix(7).
- **Cause.** A process claims its export with an abstract socket name, and such names have no permissions.
- **Fix.** The name is that of a listener, whose user `SO_PEERCRED` reveals. Only root or the same user excludes a process. A lock file would need a directory that commands without root cannot write.
- **Cost.** Beside another user's socket, or a process of 0.6, only the server protects a connection, and only while its node is switched on.
- **Test.** `TestUnprivilegedUserCannotClaimAnExport`.
