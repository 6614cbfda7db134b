package faults

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history/check"
)

// quotaLimit puts the user of the round over a byte limit for a few seconds, and checks that a node enforces it.
var quotaLimit = faultKind{name: check.QuotaLimit, affectsAllNodes: true, needsNoRecovery: true, inject: func(in *injector) error {
	setLimit := func(limit string) error {
		return in.runAdminCommand("quota", "set", "--user", fmt.Sprint(in.round.userID), "--bytes", limit)
	}
	n := in.nodes[in.random.IntN(len(in.nodes))]
	err := setLimit("4KiB")
	if err == nil {
		err = in.tolerateOverlap(in.probeQuota(n.getPath(in.chooseScratchName())), n)
	}
	in.sleepBetween(0, 2)
	var removeErr error
	waitErr := waitUntil("removal of the limit", waitTimeout, func() bool {
		removeErr = setLimit("0")
		return !errors.Is(removeErr, errNotInjected)
	})
	return cmp.Or(waitErr, removeErr, err)
}}

// probeQuota returns nil if a write to the new file at path gets EDQUOT within the overshoot that docs/quotas.md permits.
func (in *injector) probeQuota(path string) error {
	if err := writeFile(path, nil); err != nil {
		return err
	}
	err := os.Chown(path, in.round.userID, -1)
	if err == nil {
		_, err = runDD(in.t.Context(), nil, "if=/dev/urandom", "of="+path, "conv=nocreat", "bs=1M", fmt.Sprint("count=", 16*len(in.nodes)+2))
	}
	if errors.Is(err, unix.EDQUOT) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("the writes to %q exceeded the limit without EDQUOT", path))
}
