# The relay's tests hang under CPU load

- **Found by:** a review, which ran them beside busy loops.
- **Cause:** the tests, not the product. The relay stops polling after 32,768 yields without an offer, as when its senders have no CPU. A node wakes it at the next request, but the tests never did.
  Under `SCHED_IDLE` it also rarely runs during an offer of 10 µs. The two causes were not measured apart.
- **Fix:** the tests wake the relay and offer replies at the normal priority, with a deadline of a minute. The second test still checks both changes of priority.
- **Result:** beside 8 busy loops on 4 cores, the old tests exceeded 12 s in 3 of 4 runs. The new ones passed 24 of 24, and the four timed runs took 1 s.
