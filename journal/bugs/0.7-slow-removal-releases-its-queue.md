# On a starved host, a lookup waited for all queued unlinks

- **Found by:** CI, in `TestLookupOvertakesQueuedUnlinks`: each lookup waited for 23 to 28 unlinks of 24 threads.
- **Cause:** after four commit latencies without a finished removal, all delayed ones went on to the kernel's lock. A pause of a CPU was enough, and the queue needs a whole round to form again.
- **Fix:** a stall releases one removal, and each consecutive one twice as many. The timeout follows the measured hold time of the lock.
- **Cost:** n delayed removals that all fail the kernel's checks, or wait behind renames, are released after log2(n) timeouts instead of one. Not measured on a mount.
- **Test:** `TestOneSlowRemovalDoesNotReleaseAllLaterOnes`.

A tester (a model) then found that unlinks which fail in a sticky directory took up to 2.5 s, instead of 0.15 s. Each lookup ended the previous removal, which reset the doubling.
Only a removal that has passed the kernel's checks now does, and the slowest took 0.2 and 0.4 s. `TestFailingRemovalsDrainInFewStalls` shows it.
