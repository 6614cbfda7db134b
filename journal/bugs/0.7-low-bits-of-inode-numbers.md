# cpio restored hard-linked files with another file's content

- **Found by:** a model that ran pipelines on 0.6.0.
- **How it showed:** two nodes each created and linked 20 files. After `cpio -o -H newc` and `cpio -i`, 17 of 40 had another file's content.
- **Cause:** that format stores the low 32 bits of an inode number. Those were the creator's counter, and every counter started at 1.
- **Fix:** an incarnation's counter starts at its id with the 32 bits reversed. The first N ids are then at least 2^31 / N apart: 2 million files after 1,000 joins.
- **Test:** `TestFilesOfTwoNodesDifferInTheLowBitsOfTheirInodeNumbers`.
- **Cost:** an incarnation has up to a sixteenth fewer numbers before it joins again. The format is unchanged.
- **What remains:** numbers are never reused, so no scheme keeps 32 bits distinct forever. Files of earlier releases keep their numbers.
