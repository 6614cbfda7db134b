# An unaligned hole punch got ENOSPC on a full volume

- **Found by** an independent test of file data. 0.4.0 has it too.
- **Symptom.** A `PUNCH_HOLE` of 40 MiB freed nothing.
- **Cause.** The chunk in which the hole ends is rewritten, and the frees of the others were in the same publication.
- **Fix.** If that chunk gets no blocks, the earlier ones are published first.
- **Test.** `TestUnalignedHolePunchFreesSpaceOnAFullVolume`.
- **Limit.** A hole within one chunk frees nothing, and needs space like an overwrite.
