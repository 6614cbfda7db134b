# make and incremental backups missed published data permanently

- **Found by:** a model that ran pipelines on 0.6.0.
- **How it showed:** without a fault. A job wrote its output and closed it 3 s later. In between, another node ran `make`, `cp -u` and `tar --listed-incremental`, which saw an empty file. After the close each skipped it, so all three had 0 of 1,000 rows.
- **Cause:** the publication kept the mtime and ctime of the `write`, which preceded the first run.
- **Fix:** a publication advances both times, unless no other node can have read the file without the buffer: it is an output that nobody has probed since the buffer was opened, or it is mapped, so that readers recall it. An explicit mtime stays.
- **Test:** `TestWritesThatAReaderHasMissedGetALaterTime`.
- **Cost:** no request. The times of an update are those of its `close` or `fsync`, or up to 5 s after the write, as on NFS. A local `make` can therefore rebuild once more.
- **What remains:** the time is taken just before the commit. A reader that reads during that commit has the race that a local reader has between its last read and its own last write.

| Option | Verdict |
|---|---|
| Always the time of the publication | Data would be newer than an index that was closed first, and `git checkout` records the times before its `close` |
| A probe publishes the buffer | On paper. It covers no update, and a reader would wait for the writer's disk |
