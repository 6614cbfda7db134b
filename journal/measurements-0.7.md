Status: current.

# What the fixes of 0.7.0 cost the main job

One 32-core VM that ran nothing else. Both commits ran alternately, three times each:

```sh
leasefs up --dir D --nodes 48 --disk-size 6GiB --preallocate --detach
leasefs bench publish --dir D --warmup 3s --retention 2s --duration 8s --workers 16
```

| Commit | Files/s | Writer p99, ms | Steal time, s | Errors and wrong answers |
|---|---|---|---|---|
| 2a018fa4 (0.6.0) | 6,673; 7,765; 8,154 | 157; 142; 137 | 27.0; 8.8; 4.5 | 0 |
| 03273f57 | 7,176; 7,857; 7,879 | 155; 141; 142 | 29.5; 5.9; 9.1 | 0 |

The difference is within the spread, which follows the steal time. The other costs in the changelog come from the fixes' own entries in [bugs/](bugs), and were not timed this way.
