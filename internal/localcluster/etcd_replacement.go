package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// startReplicas starts the missing replicas. An etcd member that has lost its data must not return under its
// old id, with which it would vote without its log, so it is replaced once the others serve. The bundled
// store protects itself.
func (l *launcher) startReplicas(ctx context.Context) error {
	all := l.listReplicaDaemons()
	var intact []*daemon
	var emptyIndexes []int
	for index, replica := range l.state.Replicas {
		if _, err := os.Stat(filepath.Join(replica.DataDirectory, "member", "wal")); errors.Is(err, fs.ErrNotExist) {
			emptyIndexes = append(emptyIndexes, index)
		} else {
			intact = append(intact, all[index])
		}
	}
	if l.state.Settings.Store != StoreEtcd || len(intact) == 0 {
		return l.startDaemons(ctx, all)
	}
	if len(emptyIndexes) > len(intact) {
		return fmt.Errorf("%d of %d etcd replicas have lost their data, so no quorum can replace them", len(emptyIndexes), len(all))
	}
	if err := l.startDaemons(ctx, intact); err != nil {
		return err
	}
	for _, index := range emptyIndexes {
		replacement := all[index]
		if len(waitForExit([]*Process{replacement.Process}, probeTimeout)) > 0 {
			continue // It still runs on its open files.
		}
		slog.Warn("replacing an etcd member that has lost its data", "name", replacement.Name)
		if err := replaceEtcdMember(ctx, l.state.Endpoints, l.state.Replicas[index].PeerAddress); err != nil {
			return fmt.Errorf("replace %s: %w", replacement.Name, err)
		}
		prepareCommand := replacement.prepareCommand
		replacement.prepareCommand = func() (*exec.Cmd, error) {
			command, err := prepareCommand()
			if err == nil {
				command.Args = append(command.Args, "--etcd-join")
			}
			return command, err
		}
		if err := l.startDaemons(ctx, []*daemon{replacement}); err != nil {
			return err
		}
	}
	return nil
}

// replaceEtcdMember gives the member at peerAddress a new id. It retries, because etcd refuses a change of
// membership until its members have been connected for some seconds.
func replaceEtcdMember(ctx context.Context, endpoints []string, peerAddress string) error {
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	peerURLs := []string{"http://" + peerAddress}
	var attemptErr error
	err = pollUntil(ctx, func() (bool, error) {
		var list *clientv3.MemberListResponse
		if list, attemptErr = client.MemberList(ctx); attemptErr != nil {
			return false, nil
		}
		for _, member := range list.Members {
			if !slices.Equal(member.PeerURLs, peerURLs) {
				continue
			}
			// A member has a name once it has started.
			if member.Name == "" {
				return true, nil
			}
			_, attemptErr = client.MemberRemove(ctx, member.ID)
			return false, nil
		}
		_, attemptErr = client.MemberAdd(ctx, peerURLs)
		return false, nil
	})
	return errors.Join(err, attemptErr)
}
