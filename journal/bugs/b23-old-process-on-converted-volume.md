# B23: 0.3 processes acted on a converted volume

- **Found by** the independent tests of deployment and of the operator's commands.
- **Symptom.** A fenced 0.3 node, or `fence --force` of 0.3, recorded a fence without the final spill, switched a fenced name on, or aborted restores. Saved files were overwritten.
- **Cause.** 0.3 lists and fences members, takes an id and attaches before it reads the format version.
- **Fix.** In format 3 the values of `M` and `N` have a marker byte, so those steps fail in its decoders. A sentinel key under `M` was rejected, because every count and range condition on members would have had to skip it.
- **Test.** `TestConvertedVolumeStopsTheDecodersOfRelease03`, `TestRefusedUpgradeKeepsTheCounterOfRelease03`. The four reproductions with the 0.3 binary pass.
- **Cost and limits.** A 0.3 process that was paused between taking its id and attaching still attaches once.
