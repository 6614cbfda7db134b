# B26: a retired store still served commands

- **Found by** the independent test of upgrades and deployment.
- **Symptom.** `migrate` from a retired store to itself reactivated it. `snapshot create` and `quota set` succeeded there.
- **Cause.** The retirement was only a UUID mismatch, which commands without the disk never saw, and which looked like an interrupted switch.
- **Fix.** The volume record stores the role of its store and the UUID of the disk. `DecodeVolume` refuses a retired one, and a switch resumes only onto an unfinished copy for the same disk.
- **Test.** `TestRetiredStoreIsRefused`, `TestMigrate`.
- **Cost and limits.** A store that 0.4.0 retired has no role, so commands without the disk still accept it. A switch that 0.4.0 left unfinished must be finished with 0.4.0.
