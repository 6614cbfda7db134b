package fsck

import (
	"context"
	"fmt"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// loggedOrphans caches the inode numbers that were seen in an orphan log or an inline log. It is safe for concurrent use.
type loggedOrphans struct {
	mutex    wait.Mutex
	isLogged map[uint64]bool
}

// decodeLogs returns the inline logs together with the orphan logs. checkControlKeys reports values that do not decode.
func decodeLogs(sequencePairs, orphanLogPairs []kv.Pair) meta.InlineLog {
	log, _ := meta.DecodeInlineLogs(sequencePairs)
	for _, pair := range orphanLogPairs {
		numbers, _ := meta.DecodeOrphanLog(pair)
		log.Orphans = append(log.Orphans, numbers...)
	}
	return log
}

// isUnlisted reports whether one atomic read shows this version of inode without an orphan key or a log entry.
func (l *loggedOrphans) isUnlisted(ctx context.Context, client *kv.Client, inode *meta.Inode) (bool, error) {
	if err := l.mutex.Lock(ctx); err != nil {
		return false, err
	}
	defer l.mutex.Unlock()
	if l.isLogged[inode.Number] {
		return false, nil
	}
	snapshot, err := client.ReadAlone(ctx, kv.List(meta.ClassSequence.Key()), kv.List(meta.ClassOrphanLog.Key()),
		kv.Get(meta.ClassInode.Key(inode.Number)), kv.Get(meta.ClassOrphan.Key(inode.Number)))
	if err != nil {
		return false, err
	}
	l.isLogged = map[uint64]bool{}
	for _, number := range decodeLogs(snapshot.Results[0].Pairs, snapshot.Results[1].Pairs).Orphans {
		l.isLogged[number] = true
	}
	return !l.isLogged[inode.Number] && snapshot.Results[2].GetFirst().ModRevision == inode.Revision && !snapshot.Results[3].GetFirst().Exists(), nil
}

// checkReclaimable takes an inode that has no orphan key.
func (f *fileChecker) checkReclaimable(ctx context.Context, inode *meta.Inode) (err error) {
	needsKey := inode.HasExcessExtentBlocks()
	if inode.Links == 0 {
		needsKey, err = f.orphans.isUnlisted(ctx, f.client, inode)
	}
	if needsKey {
		f.findings.addForKey(KindMissingOrphanKey, meta.ClassOrphan.Key(inode.Number),
			fmt.Sprintf("with %d links, size %d and extent block limit %d the inode has space to reclaim, but no orphan key", inode.Links, inode.Size, inode.ExtentBlockLimit))
	}
	return err
}
