package ceph

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// installPrograms replaces ceph and rbd with a shell script. A child writes it, so that no fork inherits a writable descriptor.
func installPrograms(t *testing.T, script string) {
	directory := t.TempDir()
	require.NoError(t, exec.Command("sh", "-ec", `printf '#!/bin/sh\n%s\n' "$1" >"$0/ceph"; chmod +x "$0/ceph"; ln -s ceph "$0/rbd"`, directory, script).Run())
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
}

func TestKeyIsOnNoCommandLine(t *testing.T) {
	installPrograms(t, `echo "$* | $CEPH_ARGS"`)
	t.Setenv("CEPH_ARGS", "--cluster=other")
	client, err := NewClient(0, map[string]string{"id": "leasefs", "key": "AQBsecret=="}, time.Minute)
	require.NoError(t, err)
	output, err := client.runProgram(t.Context(), "rbd", "info")
	require.NoError(t, err)
	require.Equal(t, "--id=leasefs info | --cluster=other --key=AQBsecret==\n", string(output))
}

func TestOSDMapWithNonFiniteScoresIsRead(t *testing.T) {
	installPrograms(t, `printf %s '{"pools":[{"pool_name":"a\":inf,","pg_num":8,"read_balance":{"score_acting":inf,"a":-nan,"b":[-inf,nan]}}]}'`)
	client, err := NewClient(0, nil, time.Minute)
	require.NoError(t, err)
	osdMap, err := client.ReadOSDMap(t.Context())
	require.NoError(t, err)
	require.Equal(t, []Pool{{Name: `a":inf,`, GroupCount: 8}}, osdMap.Pools)
}
