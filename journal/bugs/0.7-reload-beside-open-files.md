# A reload beside 100,000 open files stalls, and can end the mount (E161)

- **Found by:** a model's measurement of the stall. On three cores of a busy machine, 2 of 2 reloads ended the mount after 2 minutes, as in a crash.
- **Cause of the end:** the stall made the watchdog raise the size of every file. The predecessor's leave waited for all those refreshes, beyond its timeout.
- **Fix:** the leave waits only for files whose size or permissions may have changed, in a queue of their own. A raise hides no change, and is undone as after any lapse.
- **Causes of the stall:** a read and a commit for each pin preceded the first call, and both processes collected garbage continuously at their heap limit.
- **Fix:** the pins follow the start of service, and precede the leave. Until then the predecessor's pins and read horizon protect the files, as they did while calls waited. The heap limit is suspended from the export until the start of service.
- **Tests:** `TestPredecessorWaitsOnlyForTheRefreshesOfChangedFiles`, `TestReloadServesBeforeItHasPinnedEachOpenFile`, `TestFileThatIsUnlinkedBeforeTheSuccessorsPinSurvives`. The heap limit has none.

Two nodes and three replicas on those cores, at a load average of 26 to 60. The second and last rows alternated; the others had a profiler.

| Version | Slowest small write, s | Whole reload, s | Successor's peak memory, MiB |
|---|---|---|---|
| Before | 32 | The mount ends after 135 | |
| Late pins, and no wait for raised sizes | 11.5; 12.4; 10.8; 11.2 | 26 to 29 | 620 to 639 |
| And a limit that is 256 MiB higher until the leave (rejected) | 4.7; 6.7; 7.5 | 14 to 15 | 859 to 881 |
| And a suspended limit instead | 5.7; 4.7; 3.4; 4.7 | 12 to 16 | 627 to 675 |

**The aim of 2 s is missed.** The best run spent 0.2 s in the suspension, 0.5 s in the export, 0.7 s in the transfer, 0.9 s in the import and 0.2 s in the adoption, each on one core.
Its call took 1 s more after the start of service, when the collector and the pins were busy. Importing each handle at its first use would remove most of that, but every scan of the open files would have to know those that are pending.
