package faults

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/history"
	"github.com/leasefs/leasefs/test/history/check"
)

// snapshotCreation takes a snapshot, whose content addSnapshotAudits adds to the history.
var snapshotCreation = faultKind{name: "create_snapshot", causesNoError: true, needsNoRecovery: true, inject: func(in *injector) error {
	creation := history.Operation{Name: fmt.Sprint(in.round.name, "-", in.fault.ID), Call: in.fault.Call}
	err := in.runAdminCommand("snapshot", "create", creation.Name)
	if _, creation.Return = history.ReadMonotonicClock(); err == nil {
		in.round.snapshots = append(in.round.snapshots, creation)
	}
	return err
}}

// runAdminCommand runs leasefs. Its error wraps errNotInjected if a fault of the store can explain it.
func (in *injector) runAdminCommand(arguments ...string) error {
	result := in.runCommand(arguments...)
	if result.ExitCode == 0 {
		return nil
	}
	err := fmt.Errorf("leasefs %q: %s", arguments, result.Stderr)
	if in.hasOverlappingFault(func(fault history.Operation) bool {
		return fault.Return >= in.fault.Call && isStoreFault(fault)
	}) {
		return fmt.Errorf("%w: %w", errNotInjected, err)
	}
	return err
}

// addSnapshotAudits audits each snapshot of the round. Each read counts as one by a further node during the snapshot's creation.
func (r *round) addSnapshotAudits(operations []history.Operation) []history.Operation {
	for _, creation := range r.snapshots {
		mount, recordPath := harness.CreateDirectory(r.t), filepath.Join(r.directory, "records", "snapshot-"+creation.Name)
		server := harness.StartProcess(r.t, nil, "mount", mount, "--snapshot", creation.Name, "--endpoints", strings.Join(r.endpoints, ","), "--disk", r.diskPath)
		harness.WaitUntil(r.t, "the mount of snapshot "+creation.Name, func() bool { return strings.Contains(server.ReadLog(), "serving") })
		arguments := append(r.listArguments("audit", &node{daemon: &daemon{mount: mount}}), "--output", recordPath)
		harness.RunProgram(r.t, nil, arguments[0], arguments[1:]...).RequireSuccess(r.t)
		server.Terminate()
		reads, err := history.MergeRecords([]string{recordPath}, 0)
		require.NoError(r.t, err)
		for _, read := range reads {
			read.Node, read.IsAudit, read.Call, read.Return = len(r.nodes), false, creation.Call, creation.Return
			if read.HasFailed() { // No fault excuses it, so it does not enter the history.
				require.True(r.t, check.IsReadOfIncompleteOutput(read, operations, nil), "in snapshot %s: %v", creation.Name, read)
			} else {
				operations = append(operations, read)
			}
		}
	}
	slices.SortStableFunc(operations, func(a, b history.Operation) int { return cmp.Compare(a.Call, b.Call) })
	return operations
}

// deleteSnapshots also deletes those whose command failed and yet took effect.
func (r *round) deleteSnapshots() {
	if r.workloads == history.ExtendedSet {
		r.runCommand("snapshot", "prune", r.name+"-", "--keep", "0").RequireSuccess(r.t)
	}
}
