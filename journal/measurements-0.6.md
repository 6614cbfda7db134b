Status: current. The method and the latest figures are in [Performance](../docs/performance.md).

# Measurements during the speed work of 0.6.0

## Questions for separate machines

One machine with 32 cores runs out of CPU in the nodes and the load generator, so it cannot answer these:

1. What limits 15,000 files/s beside 2 GB/s on 48 machines: the leader, the disk servers or the nodes? 0.5.0 overloaded there, and no profile was kept.
2. Does 0.6.0 carry that load, and what is its saturated rate beside 0.5.0 on the same machines?

The smallest cluster that answers them is the user's 48 nodes, with the 3 replicas and 12 disk servers of the earlier figures.

One further question needs a machine that runs nothing else, because 500 nodes take all of `fs.aio-max-nr`: do 500 mounts start, publish and survive the leader's and 125 nodes' deaths?
