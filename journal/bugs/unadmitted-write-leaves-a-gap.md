# A write in the 250 ms after a node noticed its fence left a gap without a mark

- **Found by:** independent test of lost-write marks. 0.4.0 has it too.
- **How it showed:** after a pause of its node, `PROGRAM > tmp && mv tmp out` published 109,804 of 200,000 bytes in 6 of 24 jobs, although the program checked `fclose`.
- **Cause:** during `failurePeriod`, the admission of a WRITE fails before `Handle.Write`, where [the earlier fix](failed-write-leaves-no-mark.md) reports a failed write. Its tests call `Handle.Write` directly.
- **Fix:** an unsynchronized write whose admission a fence fails also fails its descriptor and marks the file. Each failed admission of a write now ends its split call, as any failed write does.
- **Test:** `TestWriteBetweenAFenceAndTheRejoinMarksTheFile`, which extends that period with the pause point `before-rejoin`.
