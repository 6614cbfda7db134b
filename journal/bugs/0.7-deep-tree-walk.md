# Walking a deep tree takes quadratic time (E355)

- **Found by:** a model tester: `find` took 108 s at depth 5,000, and `rm -rf` 136 s.
- **Cause:** each GETATTR of a directory listed all its ancestors and tested their leases, and only then whether the call is a rename. That also kept those leases from becoming idle.
- **Fix:** at a depth of over 32, the node reads the call first. No other call than a rename or an unknown one ever had an effect there.
- **Tests:** `TestWorkForEachDirectoryDoesNotGrowWithItsDepth` counts allocated bytes: 1.1 MB for each directory of a `find` at depth 1,500 before, and 25 kB now. `TestRenameFarBelowAMovedAncestor`.

Milliseconds for each directory afterwards, one run on three cores of a busy machine:

| Depth | `mkdir` | `find` on another node | `rm -rf` there |
|---|---|---|---|
| 500 | 2.0 | 1.1 | 8.4 |
| 5,000 | 0.7 | 1.7 | 4.6 |
| 15,000 | 0.8 | 2.1 | 5.3 |

A longer `find` outlasts its locks, and so reads more on its way back. A rename, and a call that the node cannot identify, still visit each ancestor.
