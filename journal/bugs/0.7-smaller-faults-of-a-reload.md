# Smaller faults of a reload (E315, E337, E342, W301)

All were found by model testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A large write from a mapped file of the mount stalled for 20 s, and an append was cut | The suspension refused the fill of its buffer, and waited for its next piece | Fills are admitted while a write is incomplete. One that was deferred earlier ends the attempt after 1.2 s | `TestSuspensionAdmitsPageFillsDuringALargeWrite`. A first test on a mount passed without the fix, and is removed |
| `fstat` of a removed directory gave `ESTALE` | Its last attributes were read only with a remembered record | They are read without one | `TestDescriptorOfARemovedDirectorySurvivesAReload` |
| `up` failed, and `down` left a node running | `cluster.json` had the id of the old process | Both find the successor by its session and arguments | `TestUpSucceedsAfterAReload` |
| Nodes of `up` and of the mount helper reloaded the old program | Both resolved every link | They keep the path by which they were started; the helper resolves only its own link | `TestNodesOfUpAndOfTheMountHelperReloadThroughAChangedLink` |

**Cost:** one more read for a `stat` of a deleted inode of which the node has no record.
