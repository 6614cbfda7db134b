# `quota set` stored other limits than it was given

- **Found by** the independent test of the operator's tools.
- **Symptom.** `--inodes 010` set 8, and `--bytes 0.5` removed the limit.
- **Cause.** The flag library reads a leading 0 as octal, and a size is rounded down to whole bytes.
- **Fix.** `--inodes` is decimal. Every size flag refuses a value between 0 and 1 byte.
- **Test.** `TestQuotaLimitsWritesOnAllMounts`.
