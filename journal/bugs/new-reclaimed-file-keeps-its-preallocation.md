# fsck reported a file that was being reclaimed

- **Found by** the simulation, in 1 of 4,800 seeds.
- **Symptom.** `block-count: the inode counts 32 unwritten blocks, but its preallocation has 39`, for a removed file on a healthy volume.
- **Cause.** A step of the reclamation deleted the extent blocks past the first, and kept the preallocated ranges and their count until the last step.
- **Fix.** The first step ends the preallocation. No cost.
- **Test.** `TestPreallocatedFileIsConsistentBetweenTheStepsOfItsReclamation`.
