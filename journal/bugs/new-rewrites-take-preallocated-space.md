# Rewritten chunks took preallocated space, and writes were lost

- **Found by** an independent test of the new preallocation code. The case of a mapping came from a search for the same mistake.
- **Symptom.** On a full volume, first writes into a preallocation were accepted and then discarded with ENOSPC: in random order, through a mapping, or beside an overwrite of another file.
- **Cause.** A write to a stored chunk takes new blocks before the old ones are freed. No usage counted that copy, and one buffer could hold 64 MiB of them.
- **Fix.** A credit bounds the rewritten blocks that are not yet free again. Its renewal publishes them and waits for the merge of the frees. Writeback of mapped pages, for which a recall may wait, is instead published in small parts.
- **Test.** `TestRewrittenChunksLeaveThePreallocatedSpace`, `TestMappedStoresUseAPreallocationOnAFullVolume`.
- **Cost.** Only on a nearly full volume that has had a preallocation. With no unreserved space left, 200 MiB of random 16 KiB writes, half of them after the volume had filled, took 32 s on a volume of 1 GiB and 61 s on one of 512 MiB.
