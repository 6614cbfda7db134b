# B71: a node without its disk blocked other mounts

- **Found by** the independent test of deployment.
- **Symptom.** After a restart of the NBD server, or a late `off`, an idle node stayed alive and healthy, and every join failed on it. After SIGKILL of
  the server, its nbdkit children kept the disk's lock.
- **Cause.** Only a failed write of file data ended an incarnation. nbdkit outlived its parent.
- **Fix.** Under a fence agent each node writes a reserved block every second, and ends its incarnation when that is fenced. A join gives a peer that is off 7 s to leave.
  `/health` includes the connections. The nbdkit processes are in a process group whose leader kills it when the server dies.
- **Failed attempt.** `Pdeathsig: SIGKILL`: nbdkit 1.32 survived its parent with it too.
- **Tests.** `TestIdleNodeThatIsSwitchedOffRejoins`, `TestMountsRecoverFromCrashOfServer`.
- **Cost.** One synchronous write a second on each such node.
