package memstore

import (
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/leasefs/leasefs/internal/wait"
)

// watcher is guarded by Store.mutex.
type watcher struct {
	start, end []byte
	wakeup     chan struct{}
	pending    []*mvccpb.KeyValue
	err        error
}

func (w *watcher) offer(pair *mvccpb.KeyValue) {
	if isInRange(pair.Key, w.start, w.end) {
		w.pending = append(w.pending, pair)
		wait.Signal(w.wakeup)
	}
}

func (s *Store) notifyWatchers(pair *mvccpb.KeyValue) {
	s.history = append(s.history, pair)
	for _, w := range s.watchers {
		w.offer(pair)
	}
}

func (s *Store) addWatcher(start, end []byte, revision int64) (*watcher, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if revision <= s.compactRevision {
		return nil, rpctypes.ErrGRPCCompacted
	}
	w := &watcher{start: start, end: end, wakeup: make(chan struct{}, 1)}
	for _, pair := range s.history {
		if pair.ModRevision >= revision {
			w.offer(pair)
		}
	}
	s.watchers = append(s.watchers, w)
	return w, nil
}

func (s *Store) removeWatcher(w *watcher) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watchers = slices.DeleteFunc(s.watchers, func(other *watcher) bool { return other == w })
}

func (s *Store) takeEvents(w *watcher) ([]*mvccpb.KeyValue, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	events := w.pending
	w.pending = nil
	return events, w.err
}

// Compact discards the event history, and cancels every watch with its undelivered events.
func (s *Store) Compact() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, w := range s.watchers {
		w.pending, w.err = nil, rpctypes.ErrGRPCCompacted
		wait.Signal(w.wakeup)
	}
	s.history, s.compactRevision, s.watchers = nil, s.revision, nil
}

// StallWatches makes every current watch stay open but deliver no further event.
func (s *Store) StallWatches() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watchers = nil
}
